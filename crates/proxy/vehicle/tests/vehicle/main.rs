//! The proxy's decisions, in virtual time.

mod election;
mod pause;
mod positions;
