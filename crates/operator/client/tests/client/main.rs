//! Tests of the client against scripted replicas on loopback, and of its file formats.

mod archive;
mod cells;
mod csv;
mod id_lists;
mod import;
mod input;
mod mock_cluster;
mod offline_backup;
mod plan;
mod processes;
mod quorum;
mod report;
mod resend;
mod restore;
mod rules;
mod saved;
mod search;
mod submission;
