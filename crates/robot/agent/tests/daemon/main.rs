//! An agent whose gateways never answer.

mod fixture;
mod gateways;
mod socket;
mod startup;
mod surroundings;
