# A forked child hung when it freed the inherited client

- **Status:** fixed
- **Found by:** A model that wrote none of the code.
- **Symptom:** `qlease_free_client` never returned once the child had a client of its own. It also shut down the parent's
  socket.
- **Cause:** Dropping joined a thread that exists only in the parent.
- **Fix:** The client records its process ID. In another process it sends nothing, its requests fail at once, and dropping it
  touches neither the thread nor the socket.
- **Cost:** One `getpid` for each request. The child keeps the inherited descriptors until it exits or calls `exec`.
- **Test:** `testing/system/test_library.py`, and
  `test_forked_child_cannot_use_or_disconnect_the_inherited_client`.
