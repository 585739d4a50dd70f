# What the fixes of 0.4.0 cost

Each file in `bugs/` states its own fix's cost. This entry has the sum on the main job.

Release 0.3.0 (2bd63fb) and 6f661e6 ran alternately, three times each, on an idle 32-core AMD EPYC machine, in real time:

```sh
qlease-chaos run scenarios/incident.toml --set duration_s=40 --set 'network="warehouse"' \
  --set 'faults=[{at_s=0,kind="byzantine",replicas=[0,4],behaviours=["sign_stale_state","equivocate"]}]'
```

| Figure | 0.3.0 | With the fixes |
|---|---|---|
| Renewal p99, ms | 80.9, 79.9, 80.4 | 79.9, 79.9, 79.4 |
| The worst site's, ms | 88.1, 85.0, 86.0 | 86.5, 86.5, 85.0 |
| Acknowledgement p99, ms | 1,073; 1,073; 1,073 | 1,065; 1,073; 1,065 |
| Radio, bytes per robot-second | 5,672; 5,683; 5,579 | 5,823; 5,737; 5,767 |
| Robot CPU, µs/s | 211, 209, 205 | 238, 226, 231 |
| Server CPU, µs per renewal | 672, 684, 670 | 787, 772, 768 |
| Degraded time, % | 0.00001, 0, 0 | 0, 0, 0 |
| Violations | 0 | 0 |
| The whole run, s | 51 | 61 |

Robot CPU rose by 11%, server CPU by 15% and radio traffic by 2%. No fix was timed alone. An earlier comparison, of 73c1917, had the same rise for
robots and only 3% for servers. So the likely causes are the correction for slewed clocks, and the later changes to feeds and renewal margins.
The 10 s match a starting gateway's wait for its robots before it reports readiness, which the simulator awaits before it starts any robot.

## The later fixes

The same comparison with 81485e9. In the starred runs, the host withheld processor time for 138 to 438 core-seconds.

| Figure | 0.3.0 | With the fixes |
|---|---|---|
| Renewal p99, ms | 80.9, 80.9, 164\* | 78.3, 156\*, 80.9\* |
| The worst site's, ms | 88.1, 88.1, 198\* | 83.5, 199\*, 85.5\* |
| Acknowledgement p99, ms | 1,073; 1,073; 1,098\* | 1,073; 1,393\*; 1,081\* |
| Radio, bytes per robot-second | 5,540; 5,652; 5,578\* | 5,777; 5,691\*; 5,776\* |
| Robot CPU, µs/s | 210, 203, 248\* | 229, 245\*, 272\* |
| Server CPU, µs per renewal | 689, 656, 922\* | 777, 956\*, 898\* |
| Degraded time, % | 0, 0, 0.023\* | 0, 0.015\*, 0\* |
| Violations | 0 | 0 |

The one undisturbed run of 81485e9 shows no cost beyond that of 6f661e6.

## Commit cd365a2

The host disturbed none of these runs.

| Figure | 0.3.0 | With the fixes |
|---|---|---|
| The worst site's renewal p99, ms | 88.1, 88.6, 87.0 | 86.0, 85.0, 83.5 |
| Acknowledgement p99, ms | 1,073 in each | 1,073 in each |
| Robot CPU in the site `north`, µs/s | 211, 214, 210 | 247, 245, 244 |
| Server CPU, µs per renewal | 663, 717, 670 | 815, 799, 790 |
| Violations | 0 | 0 |

The medians of robot and server CPU are 16% and 19% above those of 0.3.0.

## The release (cfd5d1d)

| Figure | 0.3.0 | 0.4.0 |
|---|---|---|
| The worst site's renewal p99, ms | 84.5, 84.5, 84.0 | 82.9, 85.0, 83.5 |
| Acknowledgement p99, ms | 1,073 in each | 1,073 in each |
| Radio, bytes per robot-second | 5,602; 5,627; 5,568 | 5,800; 5,676; 5,649 |
| Robot CPU, µs/s | 207, 210, 205 | 232, 224, 241 |
| Server CPU, µs per renewal | 671, 677, 670 | 755, 733, 804 |
| Degraded time and violations | 0 | 0 |
