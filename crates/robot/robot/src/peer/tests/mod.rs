//! Real robots on a virtual clock and link. Leases are injected, so no gateway is involved.

mod application;
mod carry_over;
mod cost;
mod holder;
mod interference;
mod liveness;
mod notice;
mod site;
