# A suspended replica flooded the uplink on an idle connection

- **Status:** fixed
- **Found by:** the link check `testing/links/run QLEASE flood --byzantine flood_messages --robot-count 30`.
- **Symptom:** With two flooding replicas, a site received 1.52 to 1.65 times the traffic of seven correct ones. The limit is 1.5, and 0.3.0 had 1.36 to 1.44.
- **Cause:** Both feeds were suspended within 400 ms. But a gateway also keeps a connection to each replica for small requests, and read it only during a request,
  so the flood continued there. The [treatment of forged datagrams](forged-datagrams-suspend-feeds.md) was suspected first, but the log showed no such event.
- **Fix:** The gateway reads an idle connection too, and closes it at the first frame. The ratio was then 0.88.
- **Cost:** One handshake with such a replica for each later request.
- **Test:** `pooled_connection_is_reused_until_an_unrequested_frame_closes_it` in the gateway's `runtime/replica_connection.rs`.
