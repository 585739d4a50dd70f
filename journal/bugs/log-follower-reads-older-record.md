# A reader of the log can miss a revocation for good

- **Status:** fixed
- **Found by:** a model that wrote none of the code, by reading. It was reproduced with the client against seven scripted TLS servers, not with replica processes.
- **Symptom:** with one lying replica and four lagging ones, or two and three, a client reads a new log head and then an older robot record.
  `qlease robot watch` and the console's registry cache then pass that decision, and never report the revocation.
- **Cause:** a read reflects only acknowledged decisions. Three replicas establish a head before that, and the liar among them can
  then complete a quorum for the old record.
- **Fix:** both use `get_replicated_log_head`, which waits until five replicas report the head or a later one. Three of them are correct,
  so every later quorum includes one. This also covers the full listings that follow a head.
- **Rejected:** a minimum height for later reads. A liar can report the new head with an old height.
- **Cost:** none while the replicas agree. A poll that races with a commit is repeated after 100 ms. While fewer than five replicas have
  the head, both readers report a missing quorum. Other commands read as before.
- **Test:** `no_record_is_older_than_a_replicated_log_head` in `crates/operator/client/tests/client/quorum.rs`.
