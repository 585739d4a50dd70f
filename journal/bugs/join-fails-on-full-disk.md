# A repeated `join` fails on a full disk, so a start script starts no agent

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Promise:** A start script may repeat `join`, and the agent runs without free space.
- **Symptom:** On an enrolled robot, `join` with its unexpired token exited with 1 and `No space left on device`.
- **Cause:** `send_request` in `crates/robot/agent-cli/src/join.rs` writes its files every time, and any error was fatal.
- **Fix:** On a full or read-only file system, a `join` that changes no setting sends its request without storing it, and warns.
  That needs a token that the robot has used, or a gateway that confirms its enrolment.
- **Cost:** None.
- **Test:** `testing/system/test_agent_join.py`.
