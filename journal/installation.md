# Installation and CI

## Outside the checkout

At commit `5d7d3dd`, `.ci/steps/90-installation` passed with 4,000 robots for the package and for
`cargo install --locked --git`, each with the wheel in a new virtual environment. Through the wheel, a revoked robot
was distrusted before the acknowledgement.

The packaged binary then ran its `two-replicas-killed.toml` on `warehouse` twice, without a violation. On six busy
cores the load generator fell behind: the worst site's renewal p99 was 173 ms, with 3 slowdowns. On nine it was 89 ms,
with none.

## Units under systemd

`systemd-analyze verify` cannot show that the sandbox options let a server run. We booted Debian 12 under QEMU's
software emulation with three CPUs and no network, installed the package of commit `7660a14`, and followed
`docs/deployment.md` on loopback. Replica 0, a gateway and an agent ran as units, and six replicas ran by hand.

The agent got a lease, keys rotated with two approvals, and all three units came back after SIGKILL, in each of four
runs. Two of them went on to a revocation. In one it took effect, and removing the package stopped the units and kept
the data.

**In the other, the revocation did not commit within 60 s.** Reads worked, the command exited with 4, and the site's
leases ended as R8 requires. The guest had no idle CPU: `qlease --version` took 2.8 s. Replica 0 was still at the
rotation's height 38 s after it. We suspect that heartbeats and rebroadcasts, whose intervals are fixed, outran the
ledger threads, but that run recorded no metrics. Natively, the same sequence committed in 0.8 s, and in 1.7 and 7.8 s
with all replicas at the lowest priority on one core beside one and six busy loops.

`qlease status` waits only 1.5 s whatever `--timeout` says, so it reported no quorum for these starved clusters.
That ended the first two runs, whose script waited for it.

## CI duration

CI took 1,172 s on 32 cores with all steps in turn, and most steps wait for real clusters. Running all of them at
once would let a compiler starve a fault test, so four groups each get a quarter of the cores, and the steps without
real-time checks run at idle priority. Below 24 cores the steps still run in turn.

Six fault scenarios at once left too little of eight cores: they used 4.4 to 5.4 while competing with other work. Since
`recovery_ms` counts peer distrust and relapses, the 60 s stall fails its limit of 4,000 ms when the load generator is late.
CI now runs three at once; no limit, workload or seed changed.

| Generator lag p99, ms | Runs | `recovery_ms` |
|---|--:|---|
| Virtual time | 1 | 760 |
| 2 to 6 | 7 | 810 to 860 |
| 63 to 86 | 3 | 3,980 to 4,190 |
| 390 to 1,180 | 6 | 6,590 or more |

## Size of the agent

The packaged program had 6.92 MB, less than the 7.78 MB measured earlier, probably in a workspace build that unifies
its dependencies' features. Full link-time optimization with one codegen unit gives 5.72 MB.

## Version 0.3 from a fresh clone

In a fresh clone of be7880b, the README's first command ran 3,000 robots, and its commands for the second terminal worked. Both packages,
the wheel, and both programs of `cargo install --locked --git` with a `file://` URL were then copied into a systemd container. With each, a
robot got a lease or trust and lost it after a revocation. The agent from `cargo install` has 9.1 MB against the package's 5.6 MB, because it
is unstripped and uses the release profile.
