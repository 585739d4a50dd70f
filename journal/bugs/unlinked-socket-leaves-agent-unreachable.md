# A deleted socket left the agent unreachable

- **Status:** fixed
- **Found by:** A model that wrote none of the code.
- **Symptom:** No new client could connect, and the agent neither warned nor exited.
- **Cause:** The agent bound its socket once. At its exit it also deleted whichever file had that path.
- **Fix:** It compares the path's device and inode with its own every second, and binds again or logs why it cannot. It
  deletes only its own socket.
- **Cost:** One `lstat` a second.
- **Test:** `testing/system/test_agent_files.py`, and
  `agent_listens_again_after_its_socket_is_deleted_and_leaves_another_file_alone`.
