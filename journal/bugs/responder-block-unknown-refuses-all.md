# One unknown ID voided a responder's revocation

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Symptom:** With `--block-unknown` and one unknown ID, a responder revoked nothing and got a generic role error.
- **Cause:** A revocation is planned without reading the role. The plan had a `Block` entry, for which the cluster refuses a
  responder's whole decision.
- **Fix:** The plan reads the role if it would block an ID, and reports the IDs that the role cannot block.
- **Cost:** One more read, only when an ID is to be blocked.
- **Test:** `testing/system/test_selection.py`.
