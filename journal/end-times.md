# Grants that end

## Problem

500 rented robots stayed trusted for ever. An end must hold whatever two replicas do and while no block commits, and ending
10,000 grants at once must slow no other robot.

## Who enforces an end

| Option | Outcome |
|---|---|
| A decision at the end, by a scheduler or by the replicas | Lost. It needs a block, and leases outlive a stalled consensus. 10,000 removals also make a new header, so every robot of the site downloads a certificate. |
| Replicas stop attesting a header with an ended grant | Lost. It turns each end into a block on which the whole site depends. |
| **The end is in the grant, and verifiers compare** | Chosen. Nothing is sent at the end. |

A robot keeps one pair of values for its newest certificate: the expiry, and the monotonic deadline that R4 derived from it. An end before
that expiry is as much before that deadline, and a later one does not matter yet. So a check reads no clock bound, and slew shortens both alike.

An ended robot keeps its certificate and its schedule. Treating its lease as expired on arrival would have started the retries of a failed renewal, from all such robots at once.

`scenarios/scale/ending-grants.toml` ends 10,000 of 20,000 grants at one instant, with two Byzantine replicas and clocks 250 ms off. In virtual time with seed 1:

| The 5 s from 1 s before the end | Without ends | With ends |
|---|---|---|
| Slowdowns and degraded time of the other robots | 0 | 0 |
| Their limited time, at new contacts | 2.61% | 2.50% |
| Their renewal p99 in the worse site | 109 ms | 111 ms |
| Airtime of all robots | 930 µs/s | 930 µs/s |

No verdict outlasted an end. A robot beside an ended one still slows down for it, as for a revoked one.

## Encoding

A zone bitmap has at most 128 bytes, so a first byte above 128 announces terms. A grant without terms keeps its bytes and hash. The mark of a
proxied vehicle costs 1 byte, an end 9, and an end for some zones 12.

A separate entry after `Enrol` would have needed no change to existing variants. But each entry can be rejected by itself, and a rejected second one leaves a grant without an end.

Ends of zones are grouped by time and limited to 160 bytes, so that a grant with its path fits a datagram. A robot that is admitted to another zone each
day would reach that limit, so the client then drops the admissions that have ended.

## Programs that do not know about ends

- `VerifiedLease` omits the ended zones from its grant, because lifts read that field directly.
- A subscriber's `zones` omit a zone up to 3 s before its end, and `ending_zones` have the exact time. Shortening the peer's single deadline was simpler,
  but a client would have distrusted the peer in its other zones until the next update.
- `check_detections` took the deadline of the last of several zones, which was right only while all were equal.

## Dates

Of 115 respellings of two sample files, none was misread. Serial numbers are refused, because their origin depends on the program. A first version
read `00:00` as the whole day even beside rows with other times, which extended trust by a day.
