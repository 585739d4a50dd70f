# The comparison with real agents used different contacts

- **Status:** fixed
- **Found by:** the project's own CI.
- **Symptom:** With 40 agents, `testing/agents/run rate-limit` measured 1,559 B/s against the simulator's 2,000, and failed.
- **Cause:** Each side drew its own contacts, revocations and robot IDs. Four seeds of the simulator alone gave 1,500 to 3,040 B/s, and one robot's epoch preview is 13% of a phase.
- **Fix:** The agents [repeat the simulator's workload](../network-emulation.md#with-syncs). The tolerance is unchanged.
- **Test:** The CI job `real-agents/rate-limit`.
