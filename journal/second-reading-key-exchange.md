# Second reading: key exchange, messages and mailboxes

A reading by a model that did not write this code. Nothing was built or run, so no sequence below has been reproduced. It covered the
robot's `peer/` and sessions, the agent's entry challenge, the gateway's `sessions/` and `responder/`, and six changed tests.
It did not cover the wire decoders, the contact history or the join table.

No way was found to gain or extend trust, learn a pair key, replay a message, panic a gateway or grow its memory without a bound.

## What holds

| Concern | Why it is safe |
|---|---|
| Deterministic encapsulation | Its seed depends on a secret of each start and on the recipient's key hash. A repetition reveals nothing, and another key gets an independent secret. |
| A gateway inserts its own public key | That candidate needs a verified grant with its hash. The robot refuses its own key, so tags cannot be reflected. |
| A peer's ciphertext in a welcome | The robot uses the secret only after the welcome's tag verifies under it. |
| Replayed messages | A lower sequence needs a nonce made after the last verification, which then excludes all older nonces. The window outlasts the contact. |
| Entry challenges | Each has 32 random bytes and one attempt, and the tag names both keys. |
| Stale slab indexes | Removing a session clears both maps and its deadline. Only `proof_recipients` can be stale, and it is read with `get_mut`. |
| Starvation in a mailbox | A full mailbox is sent, and each sender has its own rate limit. |

## Defects, open when this was written

| Defect | Sequence | Smallest fix |
|---|---|---|
| The threat model says that the network cannot change a verdict. It can end trust at once. | Gateways are not authenticated. An on-path attacker forges `UnknownSession` and a welcome, and sends notices from the gateway's address. A refuted one suspends the real gateway's notices for 10 minutes. | State that the network can impersonate gateways, and cannot create or extend trust. |
| A faulty gateway suppresses refreshes through a correct one. | It completes an exchange with its own key, and repeats a ciphertext every 200 ms. Each answer under that candidate sets `proof_sent_at`, so the peer depends on repairs in its proof's last 500 ms. | In `collect_items`, leave `proof_sent_at` unchanged for a candidate's answer while a pair key exists. |
| A forwarded datagram evicts replay windows. | A faulty gateway relays a hello, and forwards the robot's requests from eight ports. They are refused, but only after `admit_sequence`. Recorded requests from the robot's address then pass again, and use its rate limit. | Return `Forwarded` before `admit_sequence`. |
| An honest entry response can fail. | At a second entry, the equipment's last proof is almost 3 s old and its new request is late. The robot answers under the old nonce, which expires in transit. | Require 250 ms of the proof's lifetime in `authenticate_message`. |

## Changed tests

| Change | Judgement |
|---|---|
| Cold contact with two losses: 500 ms, was 200 | A real cost of the design. An exchange times out after at least 140 ms and then 280 ms. The limit is tight for those timers. |
| Recovery from a stall that outlasts the chains: 1,000 ms, was 350 | Justified. The 650 ms spread is not new, and 350 ms is still asserted for chains that last. |
| `RenewalTracker` follows an advance at any time | Justified. All advances of one renewal share the old limit, and none moves a renewal later or into the past. |
| `submit_with_overlap`: 190 ms, was 130 | Justified. It is an input that gives the longest overlap. The assertions of 2,200 to 2,350 ms and of a delayed receipt remain. |
| `lifts_one_revocation` | It follows the new semantics, but does not assert that every decision of the command was lifted from a robot that stays revoked. |
| `alerts.test.yml` | The quorum cases are justified. Two alerts cover less, as follows. |

- `QleaseRobotsSilent` misses an outage of under half a site, and resolves after about 17 minutes of one that continues.
- `QleaseSiteWithoutLeases` needs a sample of `qlease_gateway_grants` from the last 7 days. A new Prometheus whose site has no running
  gateway raises only a warning.

## Outcome

The threat model's cell is corrected, and the three defects in code are fixed. The suppressed refresh and the expiring nonce have tests; the
order of the gateway's checks has none. Both limits of the alerts are documented. The gap in the audit's checker remains.

The first fix of the suppressed refresh compared the secrets too. That changed honest exchanges, and `roaming` seed 3 with 300 robots then
lacked a lease for 0.0066% of the time (limit 0.005); nine other seeds had 0. The lapse is chance and not an effect of the comparison, so
the scenario can miss with either form. The fix now compares only key hashes, which keeps the behaviour that the seed sweeps measured. By
reading, a gateway that forges ciphertexts for the peer's true public key can still replace refreshes with repairs.
[That is now fixed too](congestion-feedback.md#two-defects).
