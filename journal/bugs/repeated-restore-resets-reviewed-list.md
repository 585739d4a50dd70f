# A repeated `init cluster --backup` resets the reviewed list of robots

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Symptom:** A stolen robot that the operator had deleted from `unconfirmed-robots.txt` was listed again, so the next step would reinstate
  it.
- **Cause:** Each run wrote the file.
- **Fix:** A run that finds its genesis file keeps an existing list.
- **Test:** `testing/system/test_restore_follow_up.py`
