# How the fixes of 0.4.0 were tested

Every tester was a model that wrote none of the code, and used the real programs. Their finds are in `bugs/`.

## Release 0.3.0

| Part | Runs without a find |
|---|---|
| Core | 11 recorded histories under kills, partitions, clock steps, replacements and hostile proposers. They checked P1 to P4, R2, R3, R5, R9 and R11, but not P5, R8, resends, tokens, imports or restores. Three runs with power losses on ext4 kept all 693 acknowledged decisions. |
| Robots | About 1,100 random operations on four agents, with no trust beyond 2.5 s |
| Operator tools | 856 decisions of eight clients under faults, with searches, backups and a restore |

These three testers found 22 bugs, two of them twice.

## The fixes

| Part | Runs without a find |
|---|---|
| Replicas | 45 simultaneous power losses of all seven, and runs with mixed versions, wipes and damage, lost none of 1,481 acknowledged decisions. Byzantine misuse of the new records was only read. |
| Submission | Six recorded histories. The checker objected only to the new exit code 3 of `decision status` for an undone removal. |
| Robots and gateways | Every mix of old and new replicas, gateways, agents and libraries. The longest trust after an acknowledgement was 2.43 s, with an old agent whose clock lost 10%. Steps of the clock, forks and reloads were only read. |
| Recovery | Two recoveries in a row of a fleet that 0.3.0 had deployed, with the playbook killed at 11 points |
| Selection | 236 pasted texts through both releases |

Each of these testers found bugs, about a third of them caused by a fix. They also compared every changed assertion with
its predecessor. These became weaker and stayed so:

- `test_input_limit_survives_a_restart_of_the_adapter` waits for the state file before it kills the adapter, which now writes
  in the background.
- Two waits in `cli/join/changes.rs` have twice the timeout, because agents keep replaced gateways for 65 s.
- The black-box recorder revokes a robot before it retires it, and so never retires an active one.

## Leads that nobody has run

- The zone table needs four signers with a connected feed. Two lying replicas and two suspended feeds might withhold it.
- When one IP version of a site's only dual-stack gateway fails, agents slowed for up to 1.1 s in 3 of 6 rounds; 0.3.0 did not.
- The library misses clock slew that occurs while an update waits unread in its socket.
- About 50 silent neighbours might starve the key exchanges of approaching ones.
- A replaced replica's key might store a huge progress mark that hides its successor's rollbacks.
- An offline backup counts a directory whose `progress.marks` is lost.
- A gateway name with one unreachable address of several keeps silent robots unknown.
- An operator's read of a gateway's status has a fixed timeout on a slow link.
- The time that `backup verify` prints is the last author's clock, so a fast clock could hide revocations from the runbook's step 3.
- Neighbours beyond the agent's 256 contacts are dropped without marking the report as truncated.
- `gateway-key withdraw --superseded` cannot order two keys that one decision added.
- A firewall that admits only the agent's `listen_address` port would block joins and moves.
- The VDA 5050 bridge could miss a broker's silent reboot for about 60 s.
- The disk forecast may be wrong for a week after a move to another file system.
- The web test of the audit page's scroll position failed once under load (870 against 747), for an unknown cause.
