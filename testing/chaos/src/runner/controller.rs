//! The runner's end of the control connections.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, BufReader};
use std::os::unix::net::{UnixListener, UnixStream};
use std::sync::Arc;
use std::thread;

use borsh::BorshDeserialize;
use parking_lot::Mutex;
use qlease_byzantine::FeedReport;
use qlease_core::{ClusterId, ReplicaId};

use super::signatures::SignatureLog;
use crate::control::{ActiveFault, ReplicaReport, get_control_address, write_message};
use crate::evidence::EvidenceLog;

#[derive(Default)]
pub(super) struct Controller {
    pub(super) evidence: EvidenceLog,
    pub(super) signatures: Mutex<SignatureLog>,
    /// Replicas that were Byzantine or duplicated at any time.
    pub(super) faulty_replicas: Mutex<BTreeSet<u8>>,
    replicas: Mutex<BTreeMap<u8, ControlledReplica>>,
    readers: Mutex<Vec<thread::JoinHandle<io::Result<()>>>>,
}

#[derive(Default)]
struct ControlledReplica {
    faults: Vec<ActiveFault>,
    streams: Vec<UnixStream>,
}

impl Controller {
    /// Accepts the replica processes of `cluster` for the rest of this process's life.
    pub(super) fn start_listener(self: &Arc<Self>, cluster: ClusterId) -> io::Result<()> {
        let listener = UnixListener::bind_addr(&get_control_address(cluster)?)?;
        let controller = Arc::clone(self);
        thread::spawn(move || {
            for stream in listener.incoming().map_while(Result::ok) {
                let reader = Arc::clone(&controller);
                controller
                    .readers
                    .lock()
                    .push(thread::spawn(move || reader.read_reports(stream)));
            }
        });
        Ok(())
    }

    pub(super) fn activate_fault(&self, replica: u8, fault: ActiveFault) {
        self.update_replica(replica, |replica| replica.faults.push(fault));
    }

    pub(super) fn deactivate_fault(&self, replicas: &[u8], fault_index: usize) {
        for replica in replicas {
            self.update_replica(*replica, |replica| {
                replica.faults.retain(|fault| fault.index != fault_index)
            });
        }
    }

    /// Waits until every report has been read. The replica processes must have ended.
    pub(super) fn join_readers(&self) {
        let readers = std::mem::take(&mut *self.readers.lock());
        for reader in readers {
            // Each reader ends with the error that closed its connection.
            drop(reader.join());
        }
    }

    fn update_replica(&self, replica: u8, update: impl FnOnce(&mut ControlledReplica)) {
        let mut replicas = self.replicas.lock();
        let replica = replicas.entry(replica).or_default();
        update(replica);
        replica
            .streams
            .retain(|stream| write_message(stream, &replica.faults).is_ok());
    }

    fn read_reports(&self, stream: UnixStream) -> io::Result<()> {
        let mut reader = BufReader::new(stream.try_clone()?);
        let replica = ReplicaId::deserialize_reader(&mut reader)?;
        self.update_replica(replica.0, |replica| replica.streams.push(stream));
        loop {
            self.record_report(replica, ReplicaReport::deserialize_reader(&mut reader)?);
        }
    }

    pub(super) fn record_report(&self, replica: ReplicaId, report: ReplicaReport) {
        match report {
            ReplicaReport::Evidence {
                fault_index,
                key,
                count,
            } => self
                .evidence
                .select_fault(fault_index)
                .add_count(&key, count),
            ReplicaReport::Statement(statement) => self.signatures.lock().add_statement(statement),
            ReplicaReport::Feed(FeedReport::SiteVersions {
                headers,
                grants,
                zone_changes,
            }) => self
                .signatures
                .lock()
                .add_site_versions(headers, grants, &zone_changes),
            ReplicaReport::Feed(FeedReport::Attestation {
                header_hash,
                epoch,
                expiry,
                emitted_at,
            }) => {
                self.signatures.lock().add_attestation(
                    (header_hash, epoch, replica),
                    expiry,
                    emitted_at,
                );
            }
        }
    }
}
