# A forked worker keeps the contacts of a freed client

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Promise:** Freeing a client ends its contacts (CL11).
- **Symptom:** An application calls `begin_contact`, forks a worker that never uses the library, and frees its client. The agent
  keeps the contact. By reading, it also goes on reporting that robot as near, until the worker exits.
- **Cause:** `ApplicationSession` in `crates/robot/agent/src/client/session.rs` closes its socket without `shutdown`, so the worker's
  inherited descriptor keeps the connection open. By reading, the same holds for a request timeout and for an `EntryChallenge`.
- **Fix:** The stream that all client connections share shuts down when the process that connected drops it.
- **Cost:** None.
- **Test:** `testing/system/test_library.py`.
