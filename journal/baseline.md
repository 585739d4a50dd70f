# Baseline

The baseline is commit `6a42b68c96825893032cdb19ef7058f7ccbd26e8`: lease design C, ML-DSA-44, an attestation every
50 ms, and no tuning. Hash chains, quorum time and epoch changes were written together with the formats, so
the code for design D is present in this commit but switched off.

## Figures

One run each of `qlease sim run scenarios/NAME.toml`: 4,000 robots on `lan`, on a 32-core AMD EPYC virtual
machine that was also compiling at idle priority. The binary was built from the parent commit, which has the
same Rust sources apart from one test. CPU figures from a busy machine are pessimistic.

| | reference | incident | two-replicas-killed | quorum-loss |
|---|--:|--:|--:|--:|
| Duration, s | 60 | 60 | 60 | 25 |
| Renewals | 120,094 | 110,941 | 120,098 | 37,504 |
| Peer checks | 25.9 M | 25.8 M | 25.9 M | 10.8 M |
| Renewal p50 / p99 / max, ms | 31.0 / 56.8 / 66.6 | 29.4 / 55.3 / 67.7 | 29.1 / 54.5 / 74.5 | 45.6 / infinite |
| Degraded, % | 0.0001 | 0.0001 | 0.0000 | 30.7 |
| Revocations | 19 | 517 | 19 | 8 |
| Acknowledgement p99, ms | 781 | 746 | 1,354 | 9,830 |
| Trust after acknowledgement / submission, ms | 1,249 / 1,965 | 2,119 / 2,842 | 1,267 / 1,989 | 1,158 / 5,290 |
| Radio per robot (peer traffic in it), B/s | 10,757 (4,206) | 10,414 (4,258) | 10,698 (4,150) | 9,820 (4,296) |
| Robot CPU, µs/s | 261 | 258 | 270 | 246 |
| Server CPU per renewal, µs | 418 | 658 | 405 | 788 |
| Violations | 0 | 0 | 0 | 0 |

With three replicas stopped, the report counted 3,998 slowdowns (revoked robots are not counted), peer checks
continued, and the fleet was back in normal mode 500 ms after the fault ended.

## What it told us

Latency was within the goal on the first run, and nearly all of it is the 50 ms attestation interval. The gaps
were elsewhere: radio bytes at 2.7 times the 4 kB/s target, and robot CPU at about 3 times its target. Peer
traffic alone exceeded the whole radio budget, which the cost model had not predicted.

## Against commit `aaa3ebd`

`6a42b68` and commit `aaa3ebd` ran alternately, three times each, on an otherwise idle 32-core AMD EPYC virtual machine.
Each run had three parts on separate cores: the reference workload for 30 s on `lan`, the same on `warehouse`, and
`qlease-bench throughput --duration-s 4 --round-count 1`. No replica was faulty, and no run had a violation.

| Figure | `6a42b68` | `aaa3ebd` |
|---|--:|--:|
| `warehouse` renewal p99, ms | 109, 109, 109 | 74, 73, 74 |
| `warehouse` degraded, % | 0.0008, 0.0007, 0.0004 | 0.0004, 0.0007, 0.0006 |
| `warehouse` radio, B/s | 9,729, 9,730, 9,727 | 4,219, 4,178, 4,128 |
| `warehouse` robot CPU, µs/s | 235, 228, 222 | 133, 133, 136 |
| `warehouse` server CPU, µs per renewal | 411, 409, 385 | 339, 353, 355 |
| `warehouse` acknowledgement p99, ms | 857, 853, 853 | 874, 875, 878 |
| `warehouse` trust after submission, ms | 2,036, 2,014, 2,009 | 203, 181, 177 |
| `lan` renewal p99, ms | 54, 54, 54 | 27, 27, 27 |
| `lan` radio, B/s (inflated; see below) | 10,942, 10,930, 10,959 | 5,526, 5,589, 5,490 |
| `lan` robot CPU, µs/s | 241, 234, 231 | 149, 147, 148 |
| `lan` acknowledgement p99, ms | 719, 724, 719 | 726, 730, 729 |
| Gateway core, unchanged site, thousand renewals/s | 125, 157, 131 | 98, 142, 138 |
| The same over the bare server, % | 95, 99, 84 | 80, 87, 69 |
| Gateway core, changing site, thousand renewals/s | 27, 29, 31 | 33, 39, 32 |
| The same over the bare server, % | 83, 85, 105 | 110, 123, 107 |

Two figures got worse. Acknowledgements take 10 to 20 ms longer, and the gateway's ratio for an unchanged site fell. We
isolated neither cause, and the bare server's own rate varied from 122,000 to 200,000. The later CPU meter counts more
calls, so the robot's gain is understated.

The comparison exposed two mistakes:

- `qlease-bench` does not compile at the tag, so `cargo test --workspace` fails there; we had tested only the `qlease`
  package's `dev` test before tagging. For these runs, `?.certificate` became `?.0.certificate` in its `deployment.rs`.
- `lan` showed 1.3 kB/s more peer traffic than `warehouse`. The simulator imported a cached pair key when the contact
  began, and on loopback the peer's challenge often came first and started a key exchange. Commit `c8f20c5` imports it
  one meeting ahead. Peer traffic of 700 robots then fell from 3,102 to 1,823 B/s on `lan` and stayed at 1,860 on
  `warehouse`, and the 60 s reference run on `lan` gave 4,185 B/s. All earlier radio figures for `lan` include this
  error, those at the top of this entry too.
  Repeating `lan+liars+incident` on a busy machine gave 9.9, 10.0 and 10.2 kB/s at the incident's site, where we had
  measured 12. Its renewal p99 there was 51, 51 and 40 ms, and its acknowledgement p99 852, 840 and 836 ms.

## Against commit `5d7d3dd`

`benchmarks/measure-build` ran on both builds alternately, four times each, on a fresh 32-core AMD EPYC virtual machine
that ran nothing else. Unlike above, its parts ran in turn. Every run is listed, in order. None had a violation, and
the load generator never fell behind.

| Figure | `6a42b68` | `5d7d3dd` |
|---|--:|--:|
| Renewal p99 on `warehouse`, ms | 108; 108; 109; 109 | 73; 73; 73; 74 |
| Renewal p99 on `lan`, ms | 53; 53; 53; 53 | 26; 26; 26; 26 |
| Degraded time on `warehouse`, % | 0.0006; 0.0005; 0.0007; 0.0008 | 0.0002; 0.0006; 0.0006; 0.0004 |
| Radio per robot on `warehouse`, B/s | 9,727; 9,729; 9,732; 9,720 | 4,214; 4,158; 4,163; 4,276 |
| Radio per robot on `lan`, B/s | 10,994; 10,990; 10,901; 10,890 | 4,049; 4,059; 3,996; 4,044 |
| Robot CPU on `warehouse`, µs/s | 196; 196; 204; 232 | 115; 110; 142; 113 |
| Robot CPU on `lan`, µs/s | 212; 203; 240; 239 | 106; 106; 123; 102 |
| Server CPU on `warehouse`, µs per renewal | 326; 328; 342; 399 | 272; 268; 364; 280 |
| Server CPU on `lan`, µs per renewal | 311; 313; 361; 368 | 266; 273; 342; 260 |
| Acknowledgement p99 on `warehouse`, ms | 852; 850; 850; 855 | 875; 873; 879; 873 |
| Acknowledgement p99 on `lan`, ms | 716; 716; 720; 718 | 727; 729; 730; 725 |
| Longest trust after submission on `warehouse`, ms | 2,067; 2,077; 2,020; 2,050 | 202; 164; 178; 200 |
| Longest trust after submission on `lan`, ms | 1,995; 1,886; 1,969; 1,922 | 32; 30; 37; 31 |
| Gateway core, unchanged site, thousand renewals/s | 175; 177; 176; 161 | 165; 163; 120; 163 |
| The same over the bare server, % | 90; 89; 89; 92 | 88; 90; 64; 91 |
| Gateway core, changing site, thousand renewals/s | 51; 43; 38; 32 | 40; 36; 32; 41 |
| The same over the bare server, % | 128; 96; 92; 85 | 83; 102; 84; 94 |

The machine was slower from the third `6a42b68` run to the fourth, which shows in the CPU rows of both builds and
includes the one ratio under 70%. Two figures are worse in every pair of runs or nearly so: acknowledgements take 10 to
25 ms longer, and a gateway core serves 7% fewer renewals of an unchanged site at the median. The bare server's rate
was also lower in the later build's runs, by 6%. We isolated neither cause.

A rehearsal on five busy cores gave 44,514 renewals/s for the unchanged site, with 7 datagrams in a reply instead of 1.
The light generator never learns new attestations, so we suspect that starved replicas changed the gateway's choice of
signers. Three runs each of that build and of `e617ae3` on nine cores had 1, as did all runs above.

## Against commit `f39a156`

The same measurements, three times each, after the last change to the attester. No run had a violation or a late generator.

| Figure | `6a42b68` | `f39a156` |
|---|--:|--:|
| Renewal p99 on `warehouse`, ms | 109; 108; 109 | 74; 73; 74 |
| Renewal p99 on `lan`, ms | 53; 53; 54 | 26; 26; 26 |
| Degraded time on `warehouse`, % | 0.0007; 0.0005; 0.0003 | 0.0005; 0.0004; 0.0008 |
| Radio per robot on `warehouse`, B/s | 9,736; 9,733; 9,734 | 4,179; 4,201; 4,223 |
| Robot CPU on `warehouse`, µs/s | 221; 205; 211 | 130; 114; 129 |
| Server CPU on `warehouse`, µs per renewal | 379; 346; 355 | 358; 285; 347 |
| Acknowledgement p99 on `warehouse`, ms | 851; 850; 850 | 874; 874; 891 |
| Longest trust after submission on `warehouse`, ms | 1,945; 2,015; 2,002 | 177; 171; 201 |
| Gateway core, unchanged site, thousand renewals/s | 142; 164; 153 | 165; 177; 116 |
| The same over the bare server, % | 89; 82; 84 | 352; 100; 302 |
| Gateway core, changing site, thousand renewals/s | 33; 39; 34 | 39; 32; 31 |
| The same over the bare server, % | 100; 92; 92 | 102; 74; 91 |

The ratios of 352% and 302% are invalid. The bare server managed 47,000 and 39,000 replies a second, its rate for whole
certificates. It recorded its reply after the gateway's round, with the request from before that round. A hash chain
probably ended in between: chains last 102.4 s there, and a run took 102 s. It now records the reply to a new request.
Against the bare rates of the other runs, the 116,000 of the third run would be 58 to 73%.
Thirteen rounds with the correction, on another machine and across the end of a chain, gave 86, 80, 88, 88, 90, 67, 80,
82, 85, 74, 91, 85 and 68%.

## Repeating the comparison

```sh
git worktree add ../baseline 6a42b68
# Without this edit, qlease-bench does not compile at that commit.
sed -i 's/?\.certificate/?.0.certificate/' ../baseline/crates/qlease-bench/src/deployment.rs
for directory in ../baseline .; do (cd $directory && cargo build --release -p qlease -p qlease-bench); done
for run in 1 2 3; do
  for directory in ../baseline .; do benchmarks/run measure-build $directory/target/release; done
done
```
