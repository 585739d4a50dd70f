//! The replica's end of the control connection: the active faults, and their evidence.

use std::collections::HashMap;
use std::io::{self, BufReader};
use std::os::unix::net::UnixStream;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use borsh::BorshDeserialize;
use parking_lot::{Mutex, RwLock};
use qlease_byzantine::{Behaviour, Behaviours, ByzantineSettings};
use qlease_core::{ClusterId, ReplicaId, SiteId, WallTime};

use crate::control::{
    ActiveFault, DEFAULT_DELAY_MS, DEFAULT_FLOOD_RATE_PER_S, Effect, ReplicaReport,
    get_control_address, write_message,
};

/// Evidence is batched, because a flood counts thousands of events a second.
const EVIDENCE_INTERVAL: Duration = Duration::from_millis(50);

const EVIDENCE_LOG_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Debug, Default)]
pub(super) struct Faults {
    active: RwLock<Vec<ActiveFault>>,
    unreported_evidence: Mutex<HashMap<(usize, &'static str), u64>>,
    /// `None` for a replica without a runner.
    stream: Option<Mutex<UnixStream>>,
}

impl Faults {
    /// Connects to the runner, and returns once the faults that are already active are known.
    pub(super) fn connect(cluster: ClusterId, replica: ReplicaId) -> io::Result<Arc<Self>> {
        let stream = UnixStream::connect_addr(&get_control_address(cluster)?)?;
        write_message(&stream, &replica)?;
        let mut reader = BufReader::new(stream.try_clone()?);
        let faults = Arc::new(Self {
            active: RwLock::new(Vec::deserialize_reader(&mut reader)?),
            unreported_evidence: Mutex::default(),
            stream: Some(Mutex::new(stream)),
        });
        let (updater, reporter) = (Arc::clone(&faults), Arc::clone(&faults));
        thread::spawn(move || {
            while let Ok(active) = Vec::deserialize_reader(&mut reader) {
                *updater.active.write() = active;
            }
        });
        thread::spawn(move || {
            loop {
                thread::sleep(EVIDENCE_INTERVAL);
                reporter.flush_evidence();
            }
        });
        Ok(faults)
    }

    /// Starts `behaviours` at `start_at` without a runner, and logs their evidence.
    pub(super) fn schedule_behaviours(behaviours: Vec<Behaviour>, start_at: WallTime) -> Arc<Self> {
        let effect = Effect::Byzantine(ByzantineSettings {
            behaviours,
            colluding_replicas: Vec::new(),
            sites: Vec::new(),
            delay_ms: DEFAULT_DELAY_MS,
            flood_rate_per_s: DEFAULT_FLOOD_RATE_PER_S,
        });
        let faults = Arc::new(Self::default());
        let shared = Arc::clone(&faults);
        thread::spawn(move || {
            thread::sleep(start_at.saturating_duration_since(qlease_clock::read_wall_time()));
            shared.active.write().push(ActiveFault { index: 0, effect });
            loop {
                thread::sleep(EVIDENCE_LOG_INTERVAL);
                for ((_, behaviour), count) in shared.unreported_evidence.lock().iter() {
                    tracing::info!(behaviour, count, "Byzantine actions since the start");
                }
            }
        });
        faults
    }

    /// Returns the index of the first active fault for which `select` yields a value, and the value.
    pub(super) fn find_effect<T>(
        &self,
        mut select: impl FnMut(&Effect) -> Option<T>,
    ) -> Option<(usize, T)> {
        self.active
            .read()
            .iter()
            .find_map(|fault| Some((fault.index, select(&fault.effect)?)))
    }

    pub(super) fn visit_faults(&self, visit: impl FnMut(&ActiveFault)) {
        self.active.read().iter().for_each(visit);
    }

    /// Returns the behaviours that apply to a link. `site` is the site of a gateway link.
    pub(super) fn select_behaviours(&self, site: Option<SiteId>) -> Behaviours<'_> {
        let mut selected = Vec::new();
        self.visit_faults(|fault| {
            if let Effect::Byzantine(settings) = &fault.effect
                && settings.applies_to(site)
            {
                selected.push((fault.index, settings.clone()));
            }
        });
        Behaviours::new(
            qlease_clock::read_wall_time(),
            selected,
            &mut rand::rng(),
            |fault_index, behaviour| self.add_evidence(fault_index, behaviour.into(), 1),
        )
    }

    pub(super) fn add_evidence(&self, fault_index: usize, key: &'static str, count: u64) {
        *self
            .unreported_evidence
            .lock()
            .entry((fault_index, key))
            .or_default() += count;
    }

    pub(super) fn flush_evidence(&self) {
        // The lock is held while sending, so a caller that is about to exit waits for another flush.
        let mut evidence = self.unreported_evidence.lock();
        for ((fault_index, key), count) in evidence.drain() {
            self.send_report(&ReplicaReport::Evidence {
                fault_index,
                key: key.to_owned(),
                count,
            });
        }
    }

    /// Ends the process on failure: an unreported signature would escape the checker.
    pub(super) fn send_report(&self, report: &ReplicaReport) {
        if let Some(stream) = &self.stream
            && let Err(error) = write_message(&stream.lock(), report)
        {
            tracing::error!(%error, "the control connection to the runner failed");
            std::process::exit(1);
        }
    }
}
