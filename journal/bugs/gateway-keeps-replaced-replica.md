# A gateway never connected to the successor of a replica that kept running

- **Status:** fixed
- **Found by:** A model that wrote none of the code.
- **Symptom:** With two further replicas stopped, robots had no lease although five correct replicas ran.
- **Cause:** A feed accepts any server key, so that an old trust bundle can learn later epochs, and nothing closed it. The
  operator's client, and so a running console, had the same flaw.
- **Fix:** Both open a link again every 10 s while its server lacks the expected identity key. Closing only at the epoch
  change would not do, because the host name may move later. Replicas already pin their peers' keys.
- **Cost:** One handshake of about 15 kB every 10 s while an address leads to the wrong server.
- **Test:** `testing/system/test_gateway_epochs.py` and
  `link_to_a_server_with_an_unexpected_key_is_opened_again`.
