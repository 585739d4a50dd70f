# A revoked robot reported `no_quorum` while one gateway had no uplink

- **Status:** fixed

Found by a model that wrote none of the code.

**Symptom.** Nine of ten samples gave the wrong reason.

**Cause.** The latest refusal of any gateway set the reason.

**Fix.** `no_quorum` does not replace `no_grant` while that is the latest answer of a gateway that is still reachable.

**Cost.** None.

**Test.** `testing/system/test_robot_modes.py`.
