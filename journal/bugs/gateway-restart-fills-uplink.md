# Restarting one gateway on a thin uplink ends the leases of the other (open)

- **Status:** Open.
- **Found by:** A model that wrote none of the code.
- **Symptom:** Two gateways shared 0.5 Mbit/s in a site of 1,400 grants. After one restarted, robots were slow for 24 s of 30 s.
- **Cause:** Not established. Repeated snapshot requests were the suspect. Two feeds with a decision every 3 s probably leave this uplink
  too little capacity to drain the queue that a start builds.
- **Fix:** None. With [the repeated requests removed](snapshot-requests-multiply-on-thin-uplink.md), robots were still slow for 17 to 24 s.
- **Cost:** None.
- **Test:** `testing/regressions/gateway/gateway-restart-fills-uplink.py` is expected to fail.
