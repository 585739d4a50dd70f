# What the fixes of 0.4.0 cost

Each file in `bugs/` states its own fix's cost. This entry has the sum on the main job.

Release 0.3.0 (2bd63fb) and 73c1917 ran alternately, three times each, on an idle 32-core AMD EPYC machine, in real time:

```sh
qlease-chaos run scenarios/incident.toml --set duration_s=40 --set 'network="warehouse"' \
  --set 'faults=[{at_s=0,kind="byzantine",replicas=[0,4],behaviours=["sign_stale_state","equivocate"]}]'
```

| Figure | 0.3.0 | With the fixes |
|---|---|---|
| Renewal p99, ms | 80.4, 80.9, 80.4 | 79.4, 80.9, 81.9 |
| The worst site's, ms | 86.0, 87.6, 85.5 | 84.5, 87.6, 88.1 |
| Acknowledgement p99, ms | 1,073; 1,073; 1,065 | 1,073; 1,073; 1,073 |
| Radio, bytes per robot-second | 5,669; 5,676; 5,668 | 5,615; 5,701; 5,702 |
| Robot CPU, µs/s | 195, 187, 200 | 214, 218, 209 |
| Server CPU, µs per renewal | 614, 598, 640 | 647, 653, 613 |
| Degraded time and violations | 0 | 0 |
| The whole run, s | 51 | 61 |

Robot CPU rose by a tenth. The likely cause is the correction for slewed clocks, but no fix was timed alone. The 10 s match a
starting gateway's wait for its robots before it reports readiness, which the simulator awaits before it starts any robot.
