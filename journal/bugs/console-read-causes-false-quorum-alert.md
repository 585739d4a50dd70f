# The console reports no quorum while it reads the registry over a slow link

- **Status:** open
- **Found by:** a model that wrote none of the code.
- **Promise:** the console counts a replica as ready by the [same conditions](../../docs/protocol/replica.md#readiness) as `qlease status`.
- **Symptom:** after an import of 4,000 robots, a console behind 2 Mbit/s reports `has_quorum: false` with 0 to 4 ready replicas for about
  12 s, although all seven are ready. Its page shows that as the alert "No quorum". At 8 Mbit/s one poll failed. Release 0.3.0 has the bug too.
- **Cause:** the monitor's status requests share `Lane::General` with the registry's pages, so their responses wait behind those. The monitor
  counts a replica without a response within `POLL_INTERVAL`, 2 s, as unreachable.
- **Test:** `testing/regressions/transport/console-read-causes-false-quorum-alert.py`, expected to fail.
