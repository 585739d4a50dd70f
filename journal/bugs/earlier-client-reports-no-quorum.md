# Under rules version 4, the command line of 0.3.0 reports a lost quorum

- **Status:** obsolete, because upgrades start from 0.4.0
- **Found by:** a model that wrote none of the code.
- **Promise:** exit code 5 means that a read had no quorum or a change was not sent; the cause names the replicas' state.
- **Symptom:** against seven ready replicas with rules version 4, the command line of 0.3.0 fails after 10 s with
  "no quorum within 10s; replica 0, 1, 2, 3, 4, 5, 6: no response" in `backup create`, `audit list` and
  `robot revoke amr-1 amr-99 --block-unknown`. That revocation leaves the enrolled `amr-1` active, and `decision resend`
  cannot send it. Without `--block-unknown`, `revoke` and `remove-zones` work, as does a revocation in the console.
- **Cause:** that client cannot decode `RulesVersion::V4`, and takes an undecodable response for none. A decision with `Block`
  waits for that read (`crates/operator/client/src/submit.rs`).
- **Fix:** none is possible in a released client. Step 2 of the upgrade procedure puts command lines, consoles and backup jobs before
  the replicas, and quotes the error.
- **Runs:** 2 of 2 with rules version 4, and 0 of 1 against replicas of 0.3.0.
