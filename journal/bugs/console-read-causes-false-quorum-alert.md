# The console reports no quorum while it reads the registry over a slow link

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Promise:** the console counts a replica as ready by the [same conditions](../../docs/protocol/replica.md#readiness) as `qlease status`.
- **Symptom:** after an import of 4,000 robots, a console behind 2 Mbit/s reports `has_quorum: false` with 0 to 4 ready replicas for about
  12 s, although all seven are ready. Its page shows that as the alert "No quorum". At 8 Mbit/s one poll failed. Release 0.3.0 has the bug too.
- **Cause:** the monitor's status requests share `Lane::General` with the registry's pages, so their responses wait behind those. The monitor
  counts a replica without a response within `POLL_INTERVAL`, 2 s, as unreachable.
- **Fix:** the monitor has its own connections, `Lane::Status`. That alone left one failed poll in 1 of 6 runs, because the pages still
  fill the link's queue. So a poll's timeout also restarts while more than f replicas' transfers advance, up to 8 s in all.
- **Cost:** a console holds a third connection to each replica. During such a transfer, it can report a real loss of the quorum 6 s later.
- **Runs:** 2 of 2 before the fix. After it, no poll failed in 8 runs at 1 Mbit/s, 4 at 2 Mbit/s and 4 at 0.5 Mbit/s.
- **Test:** `testing/system/test_slow_links.py`.
