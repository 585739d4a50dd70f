//! Tests of the public API: wire formats and verification.

mod cluster;
mod feed;
mod grant_table;
mod grant_terms;
mod lease;
mod radio;
mod site;
mod site_map;
