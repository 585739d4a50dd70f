//! Tests of the client against scripted replicas on loopback, and of its file formats.

mod archive;
mod csv;
mod import;
mod input;
mod mock_cluster;
mod offline_backup;
mod pasted_text;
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
