# Robots on a gateway that `operator.toml` lacked counted as silent

- **Status:** fixed

Found by a model that wrote none of the code.

**Symptom.** After a second gateway was published, the console called 11 of 12 running robots silent.

**Cause.** The configured list was taken for all gateways of the site.

**Fix.** The console, `robot explain` and the contact list also ask published gateways that the configuration lacks; if one does
not answer, its robots are unknown. Lists without a common address and without more published entries are taken for the same
gateways behind other addresses, so an operator on a management network sees no change.

**Cost.** One more read of the gateway directory for each command, and for each change that the console sees.

**Test.** `testing/system/test_robot_modes.py`.
