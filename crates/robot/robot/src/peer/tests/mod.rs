//! Real robots on a virtual clock and link. Leases are injected, so no gateway is involved.

mod application;
mod carry_over;
mod cost;
mod early_work;
mod hint;
mod holder;
mod interference;
mod liveness;
mod short_proof;
mod site;
