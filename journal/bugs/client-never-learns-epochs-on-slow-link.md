# After a key rotation, a client on a slow link could acknowledge nothing

- **Status:** fixed
- **Found by:** A model that wrote none of the code.
- **Symptom:** With one missed rotation at 1 Mbit/s, or eight at 2 Mbit/s, a revocation exited with 4 and a read with 5, although the
  cluster was healthy. A longer `--timeout` did not help: the client received 10.5 MB in 40 s.
- **Cause:** The client asked all seven replicas for the epoch changes, up to 250 kB each, discarded whatever had not arrived after 1 s,
  and asked again. The probe after a submission could request seven more copies. A backup used only the first change of each response,
  so its traffic grew with the square of the epochs.
- **Fix:** The client asks f + 1 connected replicas, and one more every 300 ms. While more than f responses advance, it asks nobody and its
  timeout restarts. The probe asks for no change, and a backup uses the whole response. The two revocations now take 2.5 s and 3.6 s,
  the latter with 0.9 MB.
- **Cost:** If the first three replicas lack the change, the client learns it 300 ms later for each further one. The command keeps its
  own deadline, so eight missed rotations at 0.5 Mbit/s need a longer `--timeout`; one run took 37 s.
- **Test:** `testing/system/test_slow_links.py`.
