# An agent restarted an interrupted download of the gateway directory

- **Status:** fixed
- **Found by:** A model that wrote none of the code, by reading. A test with a mock gateway reproduced it.
- **Symptom:** A directory that needed more than 5 s never arrived, so the agent did not follow a change of gateways. By calculation, that is
  the largest directory at a round trip of 80 ms, and about every second attempt at it with 10% loss per hop.
- **Cause:** The agent fetches one chunk at a time, and discarded all of them at its timeout or after three losses in a row.
- **Fix:** It keeps the chunks by gateway and version, and resumes there. The timeout stays, because it bounds what a false claim gains.
- **Cost:** Up to 17 partial directories of 96 KiB in memory. If a gateway's signatures change between two attempts, one more is needed.
- **Test:** `cancelled_directory_download_resumes` in `crates/robot/agent/src/discovery.rs`.
