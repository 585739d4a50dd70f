# `qlease-agent doctor` passes an agent that cannot write its state directory

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Promise:** `doctor` checks the files and the running agent. `docs/add-robots.md` runs it after the steps that need root.
- **Symptom:** `qlease-agent status` said `cannot write state: Permission denied`. As root, `doctor` printed only `ok` rows. Such an agent
  [forgets a replica's replacement](read-only-gateway-forgets-replaced-key.md) when it restarts.
- **Cause:** `doctor` tests the directory with its own privileges. `check_status` in `crates/robot/agent-cli/src/doctor.rs` has the agent's
  status, but ignores its `storage_error`. By reading, a full ext4 file system with blocks reserved for root gives the same result.
- **Runs:** 2 of 2, and 0 of 1 with `--control` (`doctor` has the agent's privileges).
- **Fix:** `doctor` shows the running agent's `storage_error` as a warning.
- **Cost:** None.
- **Test:** `testing/system/test_agent_files.py`.
