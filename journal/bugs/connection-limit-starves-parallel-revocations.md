# Parallel commands from one host use up its connections

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Symptom:** 400 revocations from one host took 31 s instead of 16. While 130 commands hold their connections, a further revocation from
  that host times out on a healthy cluster.
- **Cause:** A replica admitted 256 connections from one host, and each command opens two. Each replica admitted other commands, so a command
  could hold less than a quorum. Each refused connection also repeated its handshake every 150 ms.
- **Fix:** The operators of one host get half of the 4,096 connections. At a limit, a connection evicts the oldest of the host that has the most,
  or its own host's oldest once that is 5 s old. So neither other hosts nor stuck commands lock anyone out. Processing time was already limited for each key,
  and a key may now send 256 large requests at once, which bounds their memory.
- **Rejected by argument:** A queue for 256 slots. Clients reconnect at once, so idle connections would keep taking turns, each with a handshake.
- **Result:** With seven replicas and all commands on four busy cores, and the default timeout, 400 of 400 revocations succeeded instead of 194.
  Of 800, 534 succeeded instead of 64. The others timed out after they were sent, although no connection was refused: they need about 100 s
  of processor time. 1,200 need 460 s, and 1,190 succeeded with `--timeout 60`.
- **Failed attempt:** Keeping a refused connection open for 2 s, to slow its handshakes. 1,200 commands took 113 s instead of 118 s, in one run each.
- **Cost:** One host can use an eighth of a replica's file descriptors. Above 1,024 commands, a long upload can be evicted and start again.
- **Tests:** `testing/system/test_parallel_commands.py` and `testing/system/test_parallel_commands.py` in `testing/regressions/transport`, and
  those of `admission.rs`.
