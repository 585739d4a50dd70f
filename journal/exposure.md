# Finding the robots that were near a suspect

**Problem.** Only robots know their contacts, and they kept no record. At 2.5 new contacts a second, an hour is 9,000 contacts for
each robot and 90 million for a site of 10,000.

| | Ask robots on demand (computed, not built) | **Push reports** |
|---|---|---|
| Robot memory | 41 kB. The peer state had under 2 KiB left. | 4 KiB |
| Radio, steady | None | 2 frames in 30 s and 14 B/s, which is 0.35% of the budget |
| Radio, for a query | 20,000 frames, during the incident that fills the radio | None |
| Gateway | Nothing steady | 0.63 µs to store a report, and up to 625 MiB for the site |
| Query | Seconds of pacing | 244, 247 and 248 ms to scan 10,000 full histories (`measure_exposure_query`) |
| Evidence is lost when | The witness is switched off or compromised, as an exposed robot may be | A gateway's disk fails, or the radio stays congested |

Reports hold a hash of the ID. A grant index is half the size, but a revoked robot has none and indexes are reused.

## Wrong guesses

- **That the core sees every contact.** The agent begins none until it has an address, and gateways give none for a revoked robot.
  The agent now records such a neighbour itself.
- **That 4 KiB were free.** The peer state grew to 199,296 bytes against a limit of 196,608. A 48-bit version in each cache entry
  removed its padding, which gave 191,120 bytes.
- **That reports made `dense` collapse.** On seeds 1 to 3, degraded time rose from 0.01% to 1.6%, 9.8% and 0.13%. Deferring reports for 5 s
  after a renewal that spans three versions removed them from the burst, but not the collapse. On new seeds the scenario collapses
  about half of the time either way. Sixteen seeds cannot exclude a small effect.

| Virtual time | Without reports | With reports |
|---|---|---|
| Reference traffic on warehouse radio, 500 robots, seeds 1 to 3: renewal p99 | 80.4, 80.9, 79.9 ms | 79.9, 79.4, 79.9 ms |
| The same: airtime for each robot | 4,335, 4,342, 4,428 µs/s | 4,319, 4,331, 4,437 µs/s |
| `dense`, seeds 1 to 6: runs with over 1% degraded time | 3 | 6 |
| `dense`, 500 robots, 24 s, seeds 101 to 116: the same | 8 | 9 |
| The same: mean degraded time | 3.8% | 4.3% |

Spare airtime costs coverage. In 240 s with 250 robots on one access point, 1,755 of about 2,100 reports arrived, a third of them within 10 s, and
seven robots sent none. The answer names such robots.
