# Gateway memory

In a 20-minute run with faults, one gateway grew steadily from 20.9 to 24.6 MiB. The suspect was the contact history, whose quota of
64 KiB a robot takes 73 minutes to fill.

Two `qlease dev` clusters with 300 robots and four gateways ran for 24 minutes, one without neighbours. Each minute had a 3 s pause of three
replicas, and ten revocations with their lift. Keys rotated every four minutes. The table has the gateways' total anonymous resident memory.

| Neighbours | Minute 10, KiB | Minute 24, KiB | KiB a minute | Expected from contact reports |
|--:|--:|--:|--:|--:|
| 10 | 27,444 | 31,712 | 305 | 265 |
| 0 | 22,732 | 24,052 | 94 | 66 |

A report costs 112 bytes plus 4 for each contact, twice a minute. The rest, 33 to 47 KiB for each gateway and rotation, matches the epoch
change that a gateway keeps for robots that were switched off. Both are intended, so nothing changed. The run ended before the plateau;
`quota_holds_an_hour_and_a_flood_evicts_only_its_own_reports` checks the bound.
