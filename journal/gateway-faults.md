# Faults of gateways on real processes

A model that wrote none of the gateway tried to slow six real agents, which were each other's neighbours, on loopback. It found no bug.

| Fault | Gateways | Longest limited time |
|---|---|--:|
| A pause of 0.7, 2, 5 or 17 s, also in turns; a kill; rolling restarts | 2, 3 | 0 |
| A pause of 17 s, after which the others die | 2, 3 | 0 |
| A kill 0, 0.3 or 0.8 s into a key rotation; a pause across two rotations, after which the others die | 2, 3 | 0 |
| A revocation during a pause | 2, 3 | 0, and the robot was distrusted |
| NAT gives all robots new addresses every 8, 2 or 0.5 s; with two gateways also just before a kill | 1, 2 | 0 |
| Full contact disks, through a restart. All contacts stayed listed. | 2 | 0 |
| All gateways are killed and started at once | 1, 2, 3 | 0, 0.26 s, 0.02 s |
| A pause of 2, 5 or 17 s of the only gateway | 1 | 0.9, 5.0, 17.0 s |
| 120 random faults of all but one gateway, of 0.3 to 18 s: kills, restart loops, pauses, stuttering, loss in either direction or between gateways, some with a rotation or an enrolment | 2, 3 | 0 |

A disk that blocks was not tried. The faults that did break a gateway were [too little CPU time](gateway-overload.md).
