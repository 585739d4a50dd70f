//! Tests of the consensus engine through its public API, in virtual time.

mod admission;
mod cluster;
mod latency;
mod node;
mod recovery;
mod seeded;
