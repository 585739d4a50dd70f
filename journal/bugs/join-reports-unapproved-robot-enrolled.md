# `join` called a robot enrolled that nobody had approved

- **Status:** fixed

Found by a model that wrote none of the code.

**Symptom.** With a damaged `join-request.toml` and an expired token, `join` exited with 0 and the state `enrolled`.

**Cause.** The agent deletes the request with its first lease, and any failed read counted as that deletion. So did a first
`join` that failed between writing the configuration and the request.

**Fix.** Only an absent file counts, and the request is written before the configuration. Asking the gateways instead was
rejected: a start script repeats `join` without a network, and on revoked robots, and must still start the agent. A robot that
was set up with `init` never had a request, so `join` with an expired token still calls it enrolled.

**Cost.** None.

**Test.** `testing/system/test_agent_join.py`.
