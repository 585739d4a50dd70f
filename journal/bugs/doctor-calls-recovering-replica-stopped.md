# Lead: the doctor calls a recovering replica stopped

Status: refuted. Suspected, from reading the code, by a model that wrote none of it.

**Suspicion.** `qlease doctor` reads `/readyz` only if the replica answers a probe, which one without state might not do.

**Runs.** A replica started with an empty data directory while its six peers were killed, and again while they were paused. The doctor
said "the replica answers" and "recovering" each time, also at 2bd63fb. A replica answers the probe before it has any state.
