# A replica whose UDP port was in use at its start never bound it

- **Status:** fixed
- **Found by:** A model that wrote none of the code, by reading. A test reproduced it.
- **Symptom:** The replica's feeds stayed on TCP until its next restart, where a lost packet can delay renewals by 600 ms.
- **Cause:** It tried once, and logged a warning. Port 7400 is also the discovery port of DDS, and `qlease doctor` binds it briefly.
- **Fix:** It tries again every second.
- **Cost:** None.
- **Test:** `replica_answers_probes_once_its_udp_port_is_free` in `crates/server/replica/tests/runtime.rs`.
