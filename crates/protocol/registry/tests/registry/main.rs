//! Tests of the registry through its public API.

mod audit;
mod authorization;
mod configuration;
mod decoding;
mod facts;
mod fixture;
mod grant_terms;
mod growth;
mod itineraries;
mod join_tokens;
mod operator_limits;
mod ordering;
mod properties;
mod pruning;
mod queries;
mod read_scope;
mod receipts;
mod removals;
mod responder;
mod rules;
mod site_settings;
mod sites;
mod transfers;
