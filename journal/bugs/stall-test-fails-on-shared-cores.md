# Timed fault tests fail on shared cores

- **Status:** fixed
- **Found by:** CI, also before 0.3.0.
- **Symptom:** The stall test's recovery took 5,820 ms against a limit of 4,000. In another run, two other tests of `known_failures::` failed while
  the load generator was 3.5 and 7.3 s late at p99. Each time, three scenarios shared eight cores with compilers of idle priority.
- **Cause:** The generator's one thread lacked processor time, so its robots requested no leases. On the virtual machine of these runs, the host
  withheld a quarter of the processor time, and the first use of memory stalled a core for up to 1 s, whatever the priority of the process.

  | Stall tests on four cores of a busy machine | Generator's longest lag, ms | Recovery, ms |
  |---|--:|--:|
  | One | 91 | 1,030 |
  | Three at once | 2,844 to 4,905 | 5,340 to 7,200 |

- **Fix:** CI finishes its builds and writes them back before it starts a cluster, and runs these tests one at a time on their own cores. Their limits,
  workloads and seeds are unchanged. Running only the stall test alone was not enough.
- **Cost:** About three minutes in one of CI's concurrent groups.
- **Test:** `.ci/steps/30-fault-injection`.
