//! Tests of the client against scripted replicas on loopback, and of its file formats.

mod archive;
mod csv;
mod import;
mod mock_cluster;
mod quorum;
mod report;
mod submission;
