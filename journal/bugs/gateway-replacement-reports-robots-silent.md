# A new gateway counted the robots of its predecessor as silent

- **Status:** fixed

Found by a model that wrote none of the code.

**Symptom.** Directly after a replacement was published, its metrics called every running robot silent.

**Cause.** It polled only the published addresses, while the reports were still on the former gateway.

**Fix.** A gateway polls a withdrawn address for three more minutes. Polling for as long as the former gateway has current
reports was rejected, because a compromised one could prolong that for ever.

**Cost.** If the former gateway is already off, silent robots count as unknown for those three minutes.

**Test.** `testing/system/test_robot_modes.py`.
