# Robots counted as silent when one name served two gateways

- **Status:** fixed

Found by a model that wrote none of the code.

**Symptom.** Half of the running robots were silent in the console and in one gateway's metrics.

**Cause.** Each reader opened one connection for each name, and took its answer for the whole site. The lists of waiting robots
and of contacts had the same gap.

**Fix.** All four readers use `call_all_addresses`, which asks every address of a name. Asking IPv4 and IPv6 addresses alike
would leave a dual-stack host incomplete for good if one version is unreachable, so a full set of answers of either version
suffices.

**Cost.** One connection for each address.

**Test.** `testing/system/test_robot_modes.py`.
