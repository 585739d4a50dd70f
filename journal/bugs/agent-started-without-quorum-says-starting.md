# An agent that started without a quorum said `starting` without end

- **Status:** fixed

Found by a model that wrote none of the code.

**Symptom.** The reason never became `no_quorum`.

**Cause.** The agent needs quorum time before it asks for a lease. Gateways answer that request with `Pending`, which set no
reason.

**Fix.** A first time request that expires after such an answer sets `no_quorum`.

**Cost.** None.

**Test.** `testing/system/test_robot_modes.py`.
