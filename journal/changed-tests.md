# Tests that changed with the designs of 0.5.0

A model that wrote none of the changes compared the tests, emulators and checkers with those of 93a7c78, by reading. The network emulator, the
existing scenarios and the limits of the field tests are unchanged. These checks became more lenient, and each is still to be restored or justified.

| Check | Was | Is | Reason given |
|---|---|---|---|
| A robot's recovery after silent gateways | 300 ms, under 100 requests | 300 ms for a fleet; 1,050 ms and under 30 requests for a lone robot | **Restored for a fleet:** the first robot's sync makes the gateway [push to the others](admission.md). A lone robot, or one whose gateways all restarted, waits for its next sync, because it may send no more than usual. |
| Items that a flooding robot gets through | 420 | 420, restored | Each key exchange step is charged for the grant that it can cause. |
| A withholding gateway | One-sided contact | Both | **Restored.** The peer returns within 15 s instead of 3, because its only evidence is a retransmission every 2 s. |
| Slowdown during a site's upgrade (`testing/agents`) | 5 s, rolling gateways | 5 s, restored, for one joint restart | [Measured](upgrade-order.md#from-040). The next phase checks degraded time and leases. |
| Refused writes on full disks without decisions | 0 | 7 to 84, and no replica may stop | [The attested time](bugs/backward-step-revives-leases.md) |
| Covered seconds in `renewal/exposure.rs` | At least 110 | 107 to 108 | An agent's first 3 s count as a gap. |
| Expiry of a gateway's route | 15 s | 15 s | **Restored.** Idle syncs are 7.2 s apart. |
| Proof that `overload` overloads | The channel is 80% busy | Robots are limited for 80% of the time | Admission leaves the channel about 70% busy. The test of useful airtime, which counts against the whole capacity, now passes. |
| The two `asked_once_a_second` tests | Counted every message | Restored: exactly one request and one refresh a second | The refresh travels in the scheduled sync, and costs no frame. |
| The gateway's `assert_deliveries` | Checked grants, chain signers and indexes | Restored | |
| The promise check's malformed ID | `invalid@id` | `unknown-0` | A malformed ID makes a list ambiguous. |
| Unwritable state at a key rotation | Leases continue | Restored. They end only at a change of a replica or of the suite. | A restart [must not forget those](bugs/read-only-gateway-forgets-replaced-key.md). |

The unit tests of the key poll's rate limit and timeouts were lost, and are restored in `runtime/key_polls.rs`. Also lost: the `--control` runs of the converted scripts.
The fixed crowded zone runs on three seeds.
