//! Real robots on a virtual clock and link. Leases are injected, so no gateway is involved.

mod application;
mod carry_over;
mod cost;
mod hint;
mod holder;
mod liveness;
mod short_proof;
mod site;
