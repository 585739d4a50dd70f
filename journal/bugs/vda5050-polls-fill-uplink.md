# The VDA 5050 bridge fills a site's uplink of 2 Mbit/s

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Promise:** An uplink needs 0.5 Mbit/s, and 2 Mbit/s in an incident (DP17), for 99% of renewals within 300 ms (P5). The bridge runs
  beside the site's broker, and no document gives it any bandwidth.
- **Symptom:** A site had two gateways, 540 robots of which 40 ran, and 20 decisions a minute. Its uplink had 2 Mbit/s, a queue of 64 kB,
  a round trip of 70 ms and 0.5% loss, as in `testing/links/uplink.py`. Each value is one run of 25 or 45 s.

  | Client at the site | Uplink, Mbit/s | Renewal p99, ms | Degraded time, % |
  |---|---|---|---|
  | None | 0.56, 0.59 | 183, 187 | 0, 0 |
  | A running console | 0.67, 0.83 | 210, 266 | 0, 0.002 |
  | The bridge, without retirements | 1.56 | 449 | 0 |
  | The bridge, with six retirements | 1.86, 1.85 | 1,475, 848 | 0.18, 1.3 |
  | The bridge of 0.3.0, with six retirements | 1.51 | 416 | 0 |

- **Cause:** Each read starts `qlease`, which makes new post-quantum TLS handshakes with all seven replicas. One round of polls has three
  commands, and up to four more that recheck retirements at once. With over four retirements, the bridge also lists the whole site every 3 s. The bursts
  overflow the router's queue, which drops the feeds' packets.
- **Related:** The start of a console delayed renewals by up to 1.1 s, without a slowdown.
- **Fix:** One child, the hidden `qlease robot watch`, reads the log's head every 0.5 s on the same connections, and prints the robots of new
  decisions. The bridge lists or rechecks only what these affect. It polls its lists every second while the child is silent for 3 s, or
  needs over 0.5 s for new decisions. The child exits at any error, at another cluster ID and with the bridge. The bridge then restarts it
  and rechecks every retirement. One run each, on the test's uplink and a loaded machine:

  | | Before | After |
  |---|---|---|
  | Received while idle, kbit/s | 1,148 | 22 |
  | Received at 20 unrelated label changes a minute, kbit/s | 1,454 | 39 |
  | Delay of a revocation, s | 1.8 to 2.7 | 0.1 to 0.3 |
  | Delay of a retirement, s | 5.6 to 8.4 | 3.9 to 4.3 |

- **Cost:** The bridge reads every new log entry. Its first read waits for the child, and a silent child delays a pause, each by up to 3 s.
  A revocation in its site, a retirement in any site and a restart of the child still start commands, whose handshakes come in a burst.
- **Since then:** the bridge reads [one list from the state](../robot-facts.md), which replaced this code.
- **Test:** `testing/system/test_vda5050.py`.
