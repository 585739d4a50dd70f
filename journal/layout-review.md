# Layout review

The crates were written in parallel, and nobody had read them together. This review followed one revocation
and one renewal through the code; [the architecture page](../docs/architecture.md) lists the modules. It also
covered the rest of the command, client, console, registry, core, gateway and agent. The simulators, fault
injection, checker, TLS links, replica storage and recovery, and most of the peer protocol got only the scans.

## Wrong results

Each test failed before its fix.

| Result | Cause | Test |
|---|---|---|
| The console showed a move or key rotation as *effective* at its acknowledgement, up to 2.5 s before the old zones or key lost trust. `effective_at` was null. | `RobotAction::removes_trust` meant "only removes trust", and one caller read it as "can remove trust". The promise checker skipped a null `effective_at`. | `p3_every_change_that_can_remove_trust_is_effective_after_the_revocation_bound` |
| An import counted the `unenrolled` row of an active robot as unchanged. | No action leads to that status, and "no action" meant "matches". | `an_active_robot_does_not_match_an_unenrolled_row` |
| The operator client used an older epoch if `stat` failed on its newest trust bundle. | The agent and the client each had the selection logic, and the client's used `Path::exists`. | `r11_unreadable_newest_bundle_does_not_select_an_older_epoch` |

Reading found all three, and the scans found none.

## Scans

| Scan | Result |
|---|---|
| Runs of six equal or same-shaped lines in 630 files | 154 pairs, of which 116 are marked as boilerplate. The scan missed the rate limiters and the bundle selection, whose copies differed in text. |
| Public functions and constants that no other line names | None |
| Public methods that only their own crate names | 16 are now private to it. Protocol limits and the robot's API stay public. |
| Dependencies that their package never names | One, and it was a false positive (below) |
| All words in identifiers | About 30 renames, such as `decide` to `submit_command`, `ask_user` to `require_confirmation`, and the replica's second `SiteVersion` to `CommittedHeader` |

## Changes without a change of behaviour

- The gateway, the replica and the robot each had a token bucket in one timestamp. They share
  `qlease_core::rate_limit`. Two admission tests remain, because a server learns the cost after the work and a
  robot knows it before.
- `backup` called `audit` through its command enum. Both now call `archive`. Enrolment and the conversion of
  reports to exit codes have their own modules.
- The command's five test binaries are one, with one `run_qlease`, and so are the core's five. That removes
  eight links. It does not shorten the 160 s that the command's tests take, because clusters run one at a time.

## What failed

- Removing `qlease-gateway` from `experiments/radio-repair` broke its build: a `#[path]` module outside the
  package uses it. The workspace's checks do not build experiments. The dependency is back, with a comment.
- Neither patch under `experiments/` applied any longer. A port would break again at the next edit and would
  not be the measured code, so each README names the commit to which its patch applies.

## Left as it is

| Finding | Reason |
|---|---|
| `qlease-chaos` and `qlease-dst` each build the checker's signature pool | Their inputs differ, and a shared error would hide a violation from both. |
| Two types each are called `RobotStatus`, `StorageError` and `Table` | They are in different crates, and confusing them does not compile. |
| "Liar" for a Byzantine replica in test names | Scenario files and documented commands use the word. |
