# Seeing each fix's test fail

## Problem

The wrong answers (A) and needless slowdowns (B) of version 0.2 had fixes and tests, but many tests had only been seen passing.

## Method

One build for each removed fix would have taken hours. So one scratch build wrapped 44 expressions in a test of an environment
variable, and let the console replace text in its scripts. Each fix was then disabled alone, and each test also ran with none
disabled, where all passed. Python, alert and proxy fixes were reverted in their files. The feed's faults (B2, B3, B6, B7) were disabled in a scratch build of their own.

## Results

`client`, `cli` and the like are test programs, and `.js` files run in Chromium. **Bold** marks a test that was missing, or that passed
without the fix and was strengthened. Every listed test now fails without its fix.

| Fault | Disabled | Test that failed |
|---|---|---|
| A1, a resent revocation was lifted | Read of the present state | client `resend::any_sequence…`; **cli `robots::selection`** |
| | Only older files, with the same reason, are superseded (each) | client `resend::any_sequence…` |
| A2, an old removal reverses a reinstatement | Check for added trust | client `resend::`; `resend.test.js` |
| | That check with three replicas | client `resend::three_replicas…` |
| A3, comments and notes select robots | Comments; notes (each) | client `input::`; **`changes.test.js`** |
| | The ID column | client `input::` |
| | A corrected preview keeps notes whole | **`changes.test.js`** |
| A4, silent omissions | A list that resembles a table | client `input::`; **`changes.test.js`** |
| | Typography in labels | cli `robots::selection`; **`changes.test.js`** |
| A5, a restore merges revocations | Later revocations; lifts; reasons (each) | client `restore::any_history…`; for the first, **cli `a_restore_keeps…`** |
| A6, removed keys return | Operators; replicas (each) | client `restore::removed_operators…`, `restore::a_cluster_with…` |
| A7, a partial lift | Counting; the explanation (each) | `lift.test.js`; client `plan::`, cli `robots::selection` |
| A8, one change in two decisions | Expansion of a digest | client `resend::any_sequence…` |
| A9, previews | Replacement, in server or page; undo; second click (each) | `changes.test.js` |
| | Pause for a double tap | **`changes.test.js`** |
| A10, a limited robot counts as normal | The agent's report | cli `surroundings::lasting_limit…` |
| A11, a message verifies at another robot | Check of the grant | robot `message_for_one_robot…` |
| A12, integrations | Recorder; message forms; unconfirmed pause | `test_recorder_neither…`, `test_unanswered_pause…`, `test_pause_that_the_broker_denies…` |
| A13, identity in the console | Expected signer; end of streams; token refresh (each) | `shared.test.js` |
| | Escaping of a typed reason | `changes.test.js` |
| A14, false causes | Old bundle, by epoch or by version (each) | renewal `bundle_of_a_replaced_cluster…` |
| | Join without a gateway | cli `join::approval` |
| | Lost disks | cli `status_names_lost_disks…`; **`figures.test.js`**, also for the banner alone |
| | Prometheus's start: replicas; **gateways** | `alerts.test.yml` |
| A15, zone tables | Verification in each epoch | agent `zone_names::r11_table…` |
| | The gateway drops a replaced replica's table | **gateway `answer_of_a_replaced_replica…`** |
| B1, wrong addresses | Fallback; return to it; the command's check (each) | cli `wrong_addresses…` |
| | Last working addresses; configured ones (each) | **agent `site_state::`** |
| | Precondition | registry `delayed_gateway_addresses…` |
| B2, lost feed datagrams | Return to TCP | gateway `datagrams::feed_returns_to_tcp…` |
| B3, correct feeds are suspended | Credits and exemptions | gateway `budgets::` |
| B4, refused uploads | Bound on the deferral; **no deferral for a refused upload** | simulation `r8_other_uploads…` |
| B5, stale NAT entry | New port for renewals; for lookups (each) | daemon `lasting_silence…` |
| | New port for a gateway's feed | **gateway `socket_without_datagrams…`** |
| B6, a feed stays on TCP | Source address; segment size; the warning (each) | `testing/links/run BINARY feeds` |
| B7, copies of a rotation | One copy | gateway `r11_rotation_needs_one_copy…` |
| B8, packages | The needrestart rule | Its check in `.ci/steps/90-installation`, run alone. The neighbour limit's check is a `grep`, and was only read. |

Tests passed without their fix for three reasons:

- **Two defences hid each other.** The robot's configured and last working gateways were the same address, and the bound on deferrals hid the rule for refused uploads.
- **A later change emptied the test.** The site alert gained a condition on grants, and the start-up test had no grants.
- **The assertion was too weak.** Reinstating two robots is refused as mixed even if each kept only one revocation. The second tap always came before the rows moved.

## Other inputs of the same kinds

All 14 reproduction scripts pass. About 100 pasted texts, 17 labels and 131 generated variants of lists and tables were then tried on a running
cluster. The generated variants had no silent misread. The rest found these faults, each now fixed with a test:

| Input | Result before |
|---|---|
| A note that starts with an ID: `amr-1 (amr-2 is fine)`, `amr-1 - amr-2 hit it`, or a second cell | amr-2 was selected |
| IDs under `Keep:`, in a second table, or in an unknown JSON field | Selected |
| A header with a digit, or a short first row | The table was read as a list, with its notes |
| `amr-2 stolen` in a list to reinstate | Reinstated. Only revocations and zone removals now use such a line. |
| A block of cells under `Robots`; IDs between rules of tildes; `#1 amr-1` | Silently left out |
| A restore into a cluster with a lower approval threshold | No warning |
| `site set-gateways north 0.0.0.0:7500` on the gateway's host | It passed the address check |
| Two wrong lists of eight addresses | The configured gateway was displaced |
| A stale NAT entry, while another gateway answers without a quorum | No lease until a restart. It now takes 20 s. |
| `decision submit` of a replica's replacement, after two others have failed | The check for a remaining quorum ran only with `--propose` |
| A checklist with checked and unchecked boxes | All were selected. Now each line is reported. |

Left as they are, because the text cannot show the intent: a row with a cell that says `keep` still selects, and so
does a second column after a single space. A robot whose join token was revoked still says that it waits for approval, because gateways do not know tokens.

## Second reading of three test changes

| Change | Finding |
|---|---|
| The console's stall test waits 5 s for current figures | It also let the whole page stay dimmed. That part is asserted at once again. |
| A first contact with a lease of the closed epoch | It fails without its fix. |
| Agents and the emulator are compared between two signings of the chains | The tolerances are unchanged. Earlier, a signing fell into one run by chance and failed the test. The two sides' traffic at a signing is not compared. |
