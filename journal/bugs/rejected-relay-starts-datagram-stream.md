# A rejected `relay_datagram` starts the stream of datagrams

- **Status:** fixed
- **Found by:** a model that wrote none of the code, after [an earlier fix](discovery-ignores-listen-port.md), which caused it.
- **Promise:** The agent's socket answers requests in order, and a failed request changes nothing.
- **Symptom:** After an `invalid_request` error for `relay_datagram`, a client read a `datagram` line as the response to `get_motion`.
- **Cause:** `serve_connection` in `crates/robot/agent/src/daemon/server.rs` opens the relayed socket before `handle_request` validates the request.
- **Runs:** 2 of 2, and 0 of 1 with `--control` (an unknown method).
- **Fix:** The agent closes the relayed socket if the request that opened it fails.
- **Cost:** None.
- **Test:** `testing/system/test_agent_files.py`.
