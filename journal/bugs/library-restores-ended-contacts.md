# The library begins a contact again after `end_contact` timed out behind another thread

- **Status:** fixed
- **Found by** a model that wrote none of the code.
- **Promise:** `end_contact` ends the contact, and a client is thread-safe. Version 0.3.0 ended it even if the call failed.
- **Symptom:** ten threads ended 40 contacts while the agent was frozen for 7 s. Afterwards the library began 26 of them again, and they
  stayed. Those calls had failed with a timeout, like the calls whose contacts did end. By reading, such a contact counts towards the limit
  of contacts and is reported as near until the client is freed.
- **Cause:** `end_contact` in `crates/robot/agent/src/client/mod.rs` now gives up if it cannot lock the session within 2 s. Only
  `ApplicationSession::end_contact` in `session.rs`, behind that lock, removes the contact from those that a reconnection restores.
- **Fix:** a call that does not get the session leaves its robot in a shared set. The session's next use forgets those
  contacts, and reconnects if it still had one.
- **Cost:** such a contact lasts until the next request or reconnection.
- **Runs:** 2 of 2 with the C library, 1 of 1 with the Python package, 0 of 1 with `--control`, and 0 of 2 with the libraries of 0.3.0.
- **Script:** `testing/system/test_library.py`.
