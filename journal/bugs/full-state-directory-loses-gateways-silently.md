# A full state directory lost new gateways without a report

- **Status:** fixed
- **Found by:** A model that wrote none of the code.
- **Symptom:** The status had no `storage_error`, and after a restart the agent knew only a withdrawn gateway.
- **Cause:** The error of writing `sites.toml` was discarded, and write access was checked only after another write had
  failed.
- **Fix:** The agent checks write access every 30 s, and reports a failure, or a failed write of `sites.toml`, in
  `storage_error`. A restart while the directory is full still loses the new gateways.
- **Cost:** One unnamed file of 64 kB every 30 s, which is deleted without being synchronized.
- **Test:** `testing/system/test_agent_files.py` and
  `testing/system/test_gateway_changes.py`.
