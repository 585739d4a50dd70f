# Another site's bulk revocation makes the VDA 5050 bridge list its revoked robots

- **Status:** fixed
- **Found by:** a model that wrote none of the code, after [an earlier fix](vda5050-reads-other-sites-changes.md).
- **Promise:** The bridge pauses a vehicle about a second after its revocation (CL24).
- **Symptom:** With 500 revoked robots in the bridge's site, another site's bulk revocation delayed a pause by 17 s at 0.5 Mbit/s, and 3.9 s at 2.
- **Cause:** A revocation's log entry names no site, so the bridge listed its revoked robots again, from every replica. Its child did the same
  during a long read of the log. A single revocation in the same poll counted as part of the bulk change.
- **Fix:** The bridge lists only if the bulk change names a robot that is in its site list, or was reported in its site. The child reads the
  records of small decisions even beside a bulk one. If the site has over 50 revoked robots ([now 100](vda5050-import-delays-pause.md)) and their first page takes over 0.2 s, the child
  gives the log 8 s before it lists them. After a label change and a revocation of 1,000 robots at 0.5 Mbit/s, the delay was 1.2 s, with
  0.22 MB. Before, the revocation alone gave 8.9 to 11.6 s, with 0.9 to 1.2 MB, in three runs.
- **Cost:** A pause still waits for the bulk entry itself. In such a site on a slow link, a replica that trickles the log adds up to 8 s.
- **Since then:** the bridge reads [one list from the state](../robot-facts.md), which replaced this code.
- **Test:** `testing/system/test_vda5050.py`.
