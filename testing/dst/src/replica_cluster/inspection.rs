//! Reads the state and the output of replicas, and waits for conditions on them.

use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::time::Duration;

use qlease_core::{Digest, VerifiedAttestation, WallTime};
use qlease_registry::{ReplicaStatus, Response};
use qlease_replica::storage::{Storage, Table};

use super::{ReplicaCluster, to_node};

const WAIT_TIMEOUT: Duration = Duration::from_secs(30);

impl ReplicaCluster {
    /// Returns the true time.
    pub fn get_time(&self) -> WallTime {
        self.event_loop.now
    }

    /// Returns the status of the replica `index`, which must be running.
    pub fn get_status(&self, index: usize) -> ReplicaStatus {
        let clocks = self.event_loop.create_context(to_node(index)).clocks;
        let status = self.replicas[index].create_status(clocks);
        status
            .filter(|_| self.is_running(index))
            .expect("the replica is running")
    }

    /// Returns the responses to the request `id` with their times, ordered by replica.
    pub fn list_responses(&self, id: u64) -> impl Iterator<Item = (WallTime, &Response)> {
        let responses = self.outputs.iter().flat_map(|output| &output.responses);
        responses
            .filter(move |(_, message)| message.id == id)
            .map(|(time, message)| (*time, &message.response))
    }

    /// Returns the time of each receipt for the request `id`.
    pub fn list_receipt_times(&self, id: u64) -> Vec<WallTime> {
        self.list_responses(id)
            .filter(|(_, response)| matches!(response, Response::Receipt(_)))
            .map(|(time, _)| time)
            .collect()
    }

    /// Returns what the replica `index` attested after `since`.
    pub fn list_attestations(&self, index: usize, since: WallTime) -> Vec<VerifiedAttestation> {
        self.outputs[index]
            .attestations
            .iter()
            .filter(|(time, _)| *time > since)
            .map(|(_, attestation)| *attestation)
            .collect()
    }

    /// Returns the hash of the header that the replica `index` last attested.
    pub fn get_attested_header(&self, index: usize) -> Digest {
        self.outputs[index]
            .attestations
            .last()
            .expect("the replica has attested")
            .1
            .get_statement()
            .header_hash
    }

    /// Reads all records of `table` from the disk of the replica `index`.
    pub fn read_table(&self, index: usize, table: Table) -> BTreeMap<Vec<u8>, Vec<u8>> {
        let mut records = BTreeMap::new();
        let view = self.replicas[index]
            .disk
            .contents
            .open_view()
            .expect("memory storage is readable");
        view.scan(table, &[], &mut |key, value| {
            records.insert(key.to_vec(), value.to_vec());
            ControlFlow::Continue(())
        })
        .expect("memory storage is readable");
        records
    }

    /// Runs until the replicas `left` and `right` store the same replicated state.
    pub fn wait_until_tables_match(&mut self, left: usize, right: usize) {
        let tables = [
            Table::State,
            Table::Decisions,
            Table::Results,
            Table::DigestIndex,
            Table::Audit,
            Table::Chain,
        ];
        self.wait_until(|cluster| {
            tables
                .iter()
                .all(|table| cluster.read_table(left, *table) == cluster.read_table(right, *table))
        });
    }

    /// Runs until each of `indexes` attests again, and returns the virtual time that this took.
    #[track_caller]
    pub fn wait_until_attesting(&mut self, indexes: &[usize]) -> Duration {
        let start = self.event_loop.now;
        self.wait_until(|cluster| {
            indexes
                .iter()
                .all(|index| !cluster.list_attestations(*index, start).is_empty())
        })
    }

    /// Runs until `condition` holds, and returns the virtual time that this took.
    #[track_caller]
    pub fn wait_until(&mut self, condition: impl Fn(&Self) -> bool) -> Duration {
        let start = self.event_loop.now;
        while !condition(self) {
            assert!(
                self.event_loop.now < start + WAIT_TIMEOUT,
                "condition does not hold after {WAIT_TIMEOUT:?}"
            );
            self.run_millis(1);
        }
        self.event_loop.now.saturating_duration_since(start)
    }
}
