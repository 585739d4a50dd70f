# Session probes slow robots after their only gateway restarts

- **Status:** open
- **Found by:** a model that wrote none of the code.
- **Promise:** Every admitted robot stays trusted by its neighbours (B9).
- **Symptom:** Eight agents reached one gateway through a proxy with a round trip of 40 ms. Ten of 13 restarts slowed a robot, for up to 0.24 s.
  None did with agents from before a01074db, and one with those of 0.3.0. A round trip of 10 ms slowed no current agent.
- **Cause:** Since [the fix against forged replies](forged-notices-end-trust.md), the hello waits until three probes have each reached the
  renewal timeout. Key proofs expire meanwhile.
- **Test:** None, because a stall of the host is longer than the effect.
