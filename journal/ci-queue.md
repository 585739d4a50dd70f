# One queue for CI, and one harness for process tests

## Problem

CI took 29 minutes on 32 cores, and `cargo test --workspace` 33 minutes on two. CI waited for all builds, then ran five fixed
groups, each in turn on five to eight cores, and only then 313 scripts. A group's next step could not use another group's idle
cores. Twelve harnesses each started clusters and polled in their own way, so a change of a command meant twelve edits.

All times below are single runs on a machine whose load was 50 to 200 on 32 cores, so CPU times are the more reliable figures.

## Options

| Question | Chosen | Rejected |
|---|---|---|
| Scheduler | A queue of about 300 lines in `.ci/runner`, in which every test is a job | `cargo nextest` and `pytest-xdist` each schedule only their own tests, and neither reserves cores. |
| Order | Largest cost first, and no job overtakes another | Backfilling lets one-core jobs starve a four-core job. |
| Tests that mostly wait | Groups of eight shared cores, each job reserving 1.5 times its mean load | One pinned core makes an import's burst eight times slower. Two each would cost more than the 12 minutes hold. |
| Tests in real time | They start after all builds and a `sync` | Compilers have [stalled such tests](bugs/stall-test-fails-on-shared-cores.md) at any priority. |
| Cache | A target directory outside the checkout. Another checkout's workspace crates are always rebuilt. | Sharing it as it is would be wrong: Cargo compares modification times, and test programs contain the checkout's path. |
| The README's command | `cargo test`, with the slowest tests ignored | A nextest filter needs another tool, and leaves `cargo test` at 33 minutes. |
| Isolation | The test's thread enters new namespaces with `setns` | Executing each test again under `unshare` rules out shared clusters and pytest's fixtures. |

## Each change's own gain

| Change | Before | After |
|---|--:|--:|
| Ignoring 60 of 1,145 tests: `cargo test` on two cores. Two clusters also run at once there, instead of one. | 33 min | 8 min 16 s |
| Keeping the build of the previous release | 1,259 CPU-s | 0 |
| Keeping dependencies: the agent's package | 382 CPU-s | 129 CPU-s |
| Keeping dependencies: clippy | 776 CPU-s | 137 CPU-s |
| Keeping dependencies: the simulation's program | 639 CPU-s | 207 CPU-s |
| Keeping dependencies: the Python wheel, which is also built once instead of three times | 260 CPU-s | 42 CPU-s |
| 2,000 simulation seeds as 20 jobs | One job | 43 CPU-s each |

The queue's own gain needs a run on an idle machine, which ends with each step's time.

An idle cluster uses about 0.45 cores. As a check of the margin for shared cores, 83 tests ran twelve at a time on five cores beside
compilers, which is 0.42 cores each, and none missed a limit. CI reserves at least 0.5, and 0.7 for such a test.

## Failures and wrong guesses

- The first reservations gave two cores to each browser, runbook and connector test. Their sum exceeded the budget, and their
  measured load was mostly under half a core.
- The containers' cgroup was named after the shell's process ID, which is the same in every job's PID namespace.
- The installation check installed packages on the machine whose root the other tests' containers overlay. It now uses overlays too.
- Renaming the cached package broke the manual's `dpkg --install qlease-agent_*.deb`, which CI runs.
- Tests that drop a datagram by its first bytes keep passing, without their fault, once the format changes.
- The application of `test_library_corrects_update_that_it_reads_late` once ended without output while it was paused. The suspected
  cause is the SIGHUP for an orphaned process group with a stopped member, so it now has its own session. This is unconfirmed.
- The converted tests keep their scripts' triggers and limits, but lost `--control`, and were not run again without their fixes.
- A process that a PID namespace's end kills adds nothing to its job's CPU time, so the containers' servers are not counted.

## The first full run

It failed in eight jobs, and two more searched a hundred seeds for a bug that the sync had removed. Three failures were in the checks themselves:

- The promise checker compared a lease's issue time with the start of the command that fetched it.
- The gateways of the real-agent check knew no address of each other, so agents sent 10.4 frames a second against the simulator's 6.2. Publishing the
  addresses gave 7.4 to 7.8, probably because agents then download the directory, which simulated robots do not. `forwarding_addresses` gave 6.2 to 6.3.
- A sentence of the runbook had no step in its test.

## What stands in the way of 12 minutes

At 257bec42, 695 jobs took 1,097 s on an idle machine, and 922 s without a rebuild. They used 20,000 CPU-s, which is 625 s of 32 saturated cores.

| Phase | Seconds | Busy cores | What limits it |
|---|--:|--:|---|
| Builds, beside the tests in virtual time | 0 to 240 | 30 or more | CPU: 5,900 CPU-s of compilers |
| Jobs with reserved cores | 240 to 770 | 9 to 13 | Reservations. The longest job, `playbook`, takes 496 s by itself. |
| Jobs on shared cores | 770 to 1,097 | 15 to 22 | Reservations of 1.5 times the mean load |

| Option | Gain, by calculation | Why not |
|---|--:|---|
| Build only the programs that CI runs | About 15 s | The package's build would then compile the others. |
| Reserve no core for tests in virtual time | About 60 s | Work at the lowest priority has stalled tests in real time. |
| Halve every reservation | About 430 s | That fills the cores, and beside other load the same tests failed 11 times in one run. |

Only the last reaches 720 s, and it trades a right result for a fast one. The builds and the playbook's job alone take 736 s.
