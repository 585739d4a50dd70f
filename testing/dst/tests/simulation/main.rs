//! All tests in virtual time. They share one binary, so that the cores are linked once.

mod limits;
mod liveness;
mod overload;
mod relay;
mod replaced_keys;
mod replica;
mod rules;
mod seeds;
