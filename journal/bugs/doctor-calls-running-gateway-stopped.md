# Without a quorum, `doctor` called a running gateway stopped

- **Status:** fixed

Found by a model that wrote none of the code.

**Symptom.** It failed the gateway's own three ports as being in use by another program.

**Cause.** Its probe is a robot, which stayed at `starting`; see `agent-started-without-quorum-says-starting`.

**Fix.** That bug's fix. The probe now reports the missing quorum, which shows that the gateway runs.

**Cost.** None.

**Test.** `testing/system/test_doctor.py`.
