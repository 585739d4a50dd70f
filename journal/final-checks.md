# Final checks of version 0.3.0

A model that wrote none of the code ran the long checks on 40 eight-core AMD EPYC virtual machines, in 17 minutes. Each run in real
time had a machine to itself. The machines differed: the same build took 123 to 234 s. No failed check was repeated.

| Check | Commit | Result |
|---|---|---|
| Simulation, seeds 1,000,000 to 1,099,999 | `826736f` | **3 fail**; no violation of P1 to P4 in the others |
| Simulation, seeds 1,100,000 to 1,104,999 | `9409dfe` | All pass |
| Code mutants | `826736f` | 52 of 52 caught; 24 of them again at `9409dfe` |
| Formal model | `36be123` | Safe in 1,023,798 states; 34 of 34 mutants caught |
| 14 fuzz targets, 5 min each | `826736f` | No finding |
| `suite`, `known_failures` and `overload` at full fleet size | `36be123` | 27 of 27 pass |
| `latency` at full fleet size | `36be123` | 17 of 17 pass |
| The `field::` tests that are ignored as misses | `36be123` | **All 4 fail** |
| 14 field scenarios, seeds 201 to 210, virtual time | `36be123` | **126 of 140** meet every target |
| The same; two runs were cut off | `9409dfe` | **123 of 138** |
| The same, seeds 801 to 803, real time | `36be123` | **36 of 42** |
| All 177 runs of the field, fleet and fault tables | `36be123` | No violation; the pages list the misses |
| `cargo test --workspace` on two cores | `36be123` | Unfinished after 11 min, without a failure |

## Field scenarios

The other eleven scenarios met every target in every run.

| Seeds that pass | Virtual, `36be123` | Virtual, `9409dfe` | Real, `36be123` | Worst degraded time |
|---|--:|--:|--:|---|
| `slow-radio` | 0 of 10 | 0 of 10 | 0 of 3 | 0.40% steady, 0.66% in the burst |
| The same with FN-DSA-512 | 10 of 10 | 8 of 8 | 3 of 3 | |
| `crowded-zone` | 8 of 10 | 7 of 10 | 3 of 3 | 0.44% in the burst |
| `cold-keys` | 8 of 10 | 8 of 10 | 0 of 3 | 15% |

`cold-keys` collapsed in real time on seed 803, with the load generator on time. It stayed congested for about 23 s and then
recovered. Virtual time never exceeded 0.54%, so it understates this risk. The [previous release](release-comparison.md) had 0.1%.

## A gateway suspends a correct replica after a pause

Seeds 1024578, 1093842 and 1095240 fail with `gateway 2 suspended the correct Replica`. All three have `chain_duration_ms = 0`, which
is not the default, and a gateway that is paused for about 4 s while most correct replicas send it little. On resuming, it reads about
200 kB from one or two replicas in a single [budget](feed-budgets.md) window. The replica of rank three has sent 20 to 100 kB.

A running gateway charges nothing while fewer than three replicas attest. `has_reference` tests that by arrival time, so old frames
that arrive together pass the test. One feed is then suspended for 30 s, or until the quorum needs it. Discarding the first window
after a gap in the gateway's own input should fix it; that is untried.

## Other findings

- The libFuzzer crate did not build, and CI does not build it. Cargo ignores an `exclude` below an explicit member, so the crate is now
  its own workspace.
- The `transfer` target ran only 287 inputs, which says little.
- `compromised-robots` and `flood_messages` miss their [targets](../docs/performance/faults.md#misses) on all three seeds. The earlier
  figures were a p99 of 87 to 91 ms and a longest acknowledgement of 918 ms. The test of the first has no latency limit, and that of the
  second runs in virtual time, where computation is free.
- The first looked like a regression, and is none. Only the site with 35 flooding robots misses, and that site alone has an infinite p99
  and 4.6% degraded time at `5bb1a37` too (seed 801, virtual time), against 3.4 to 4.1% now. The published figure was outdated.
- The load generator fell behind in 8 of the 177 runs, five of them on two machines. `benchmarks/run tables` would have repeated those
  runs. The tables keep them.

## The hour with faults

Commit 37e86d3. After each ten minutes a replica had 27.3, 34.7, 40.0, 45.5, 50.6 and 63.2 MiB. The steady 5 MiB fits the commits that wait for a
checkpoint, and the last step fits the first checkpoint, due after about 2,500 blocks, filling the 16 MiB page cache. Neither was measured
separately. A run of three hours would cover two whole periods.

## Real agents against the emulator

That comparison failed once, with 8.67 against 6.64 frames per robot-second. The site's chains end at second 44.8 of each minute, and the real
agents' 6 s window ran from about second 43 to 49. One certificate is 12 frames, or 2.0 a second in that window. Both runs now start where no chain ends.

## After the throughput, feed and radio changes

The checks ran again on `1aba166`, and some once more on `566c93d`, which has the fixes that they caused.

| Check | `1aba166` | `566c93d` |
|---|---|---|
| 100,000 simulation seeds, from 4,000,000 and from 4,100,000 | All pass | All pass |
| `suite`, `known_failures` and `overload` at full fleet size | **26 of 27** | 27 of 27 |
| `latency` at full fleet size | 17 of 17 | 17 of 17 |
| Code mutants | **52 of 56** | The other four are caught by the tests of `0ef1e00` |
| The 156 runs of the generated tables, seeds 4801 to 4803 | No violation; the pages list the misses | |
| Radio sweep, seeds 4801 and 4802 | | No violation |
| 14 field scenarios, seeds 5001 to 5010, virtual time, `slow-radio` with FN-DSA-512 | | **139 of 140** |
| `crowded-zone`, seeds 5001 to 5040 | **5004, 5017 and 5023 miss,** with 1.0, 0.11 and 1.2% | The same |

- The failed fault test was the memory bound that [allocating contact histories at once](flat-memory.md) broke.
- Three mutants survived because new behaviour masked their defences: a robot with its own notice sends nothing, a failover is faster, and a key
  exchange gets one reply. The fourth no longer compiled.
- The `segment` fuzz target had stopped reaching torn records, because storage in memory now starts a segment after two commits. The seeded test's
  minimum of well-formed inputs found that.
- The load generator fell behind in 3 of the 156 runs. The tables keep them.
- `cargo test --workspace` passed on two cores in 24 minutes, without the build, at `be7880b`.

A model that wrote none of the changes read every changed test. It found two faults, both fixed in `566c93d`:

- An outdated notice from a correct gateway could confirm a false one, and so end a reinstated robot's lease until its next renewal.
- A test's workload had been changed so that a needed replica stopped misbehaving. With the earlier workload, by reading, the gateway suspended
  that replica again and lacked a quorum for 2 s. The workload is restored.

Three tests are looser on purpose. Suspensions for a proven fault end after 2 s without a quorum instead of 400 ms. A replica that withholds an epoch
change is replaced after 1 s instead of 300 ms. The roaming test failed on one seed with 300 robots (0.82% against 0.8), and now runs the
scenario's own 1,000 with the same limits.

## Version 0.5.0

The [promise check](promise-check-cells.md), the [models, seeds and fuzzing](model-coverage.md) and the [comparison of releases](release-comparison.md) have their own entries.

| Check | Commit | Result |
|---|---|---|
| `testing/upgrade/run-playbook` from the packages of 93a7c78, at a load average of about 90 | 257bec42 | 119 decisions, none failed or lost. The 12 robots were slow once, for 1.1 s. |
| Every subcommand and option in the help of 0.4.0 | 257bec42 | Of 915, only `backup restore` and its options are gone. The changelog has the step. |
| The C header's names, and each identifier in the manual of 0.4.0 | 257bec42 | All remain, except one variable of a test script. |
| The tests of 0.4.0's bindings, lifts and Fast DDS node, with its C programs, against the new libraries and programs | 257bec42 | They pass, with `--neighbours 10` for `qlease dev`, as the changelog says. |
| Its other tests of ROS 2 and of released interfaces | 257bec42 | Three failed and two files did not load: they use three removed settings, or the adapter's undocumented modules. With the changelog's step and 0.4.0's adapter on the new library, all 67 pass. |
| `cargo install --git`, also without `--locked`, and the README's commands in an empty directory | 0f301331 | 4,000 robots ran, and the revocation was acknowledged. |
| `soak.toml` with 400 robots | 257bec42 | 1,500 decisions, all acknowledged, and no violation |
| `.ci/run` | b31f21f2 | 751 of 755 jobs passed. Two tests had not followed a changed refusal and a changed sentence of the runbook. The others were the renewals during key rotations, and the jittery path. |
| `.ci/run` | 3ea3db95 | All 756 jobs passed, in 972 s without a rebuild. |
| `testing/upgrade/run-playbook` | 3ea3db95 | 118 decisions, none failed or lost. Robots were slow once, for 1.3 s. |
| The promise check across cells, seed 22, for 300 s with 400 robots | 3ea3db95 | No violation |
| `testing/audit/run 9504`, with 4,000 robots | 3ea3db95 | No violation, P5 included |
