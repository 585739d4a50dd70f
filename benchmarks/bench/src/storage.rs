//! Measures the bytes that one replica writes and retains for a decision, and its restart time, at
//! one and at ten times a history. The replica's core gets certified blocks as in a catch-up, so it
//! writes no vote log.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use qlease_clock::read_clocks;
use qlease_consensus::Block;
use qlease_core::{Digest, ReplicaId, WallTime, codec};
use qlease_fixtures::{
    TestCluster, create_genesis, create_key, create_robot_command, create_robot_id, create_site,
    create_site_enrolment,
};
use qlease_registry::{
    ArchiveEnd, Command, ConfigurationChange, Decision, Genesis, MemoryRecords, Registry,
    RobotAction, RulesVersion, Table, compute_parent_digest,
};
use qlease_replica::keys::MemoryKeyStore;
use qlease_replica::message::{Payload, PeerMessage};
use qlease_replica::storage::DiskStorage;
use qlease_replica::{LinkId, Replica, ReplicaOptions, create_data_directory};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

const SITE_ROBOT_COUNT: u32 = 1000;
/// As many as a block of rules version 2 holds.
const BURST_BLOCK_DECISION_COUNT: u64 = 500;
/// Blocks of one decision that start and end a measured burst, so that it has exactly its own checkpoints.
const SEPARATOR_BLOCK_COUNT: u64 = 512;
const RESTART_COUNT: u64 = 10;
/// The restarts are spread over a little more than the interval between two checkpoints.
const RESTART_INTERVAL_DECISION_COUNT: u64 = 8000;

#[derive(clap::Args)]
pub struct Arguments {
    /// The parent of the temporary data directory
    directory: PathBuf,
    /// The decisions of the shorter history, and of each measured burst
    #[arg(long, default_value_t = 300_000)]
    decision_count: u64,
    /// The measured blocks of one decision each
    #[arg(long, default_value_t = 10_000)]
    single_decision_count: u64,
    /// Sites of 1,000 robots each
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u32).range(1..=2048))]
    site_count: u32,
    /// Version 2 stores decision records in one tree by digest, as before an activation
    #[arg(long, default_value_t = RulesVersion::LATEST.into())]
    rules_version: u8,
    /// Prune the whole log after each COUNT decisions
    #[arg(long, value_name = "COUNT")]
    pruning_interval: Option<u64>,
}

/// The measured replica, and the rest of its cluster.
struct Cluster {
    replica: Option<Replica>,
    directory: tempfile::TempDir,
    keys: TestCluster,
    registry: Registry,
    parent_digest: Digest,
    rng: ChaCha8Rng,
    pruning_interval: Option<u64>,
    last_decision: Option<ArchiveEnd>,
    /// Has the result of that decision, which a pruning looks up.
    last_record: MemoryRecords,
    /// The largest size of the directory after any block.
    peak_bytes: u64,
}

pub fn run_benchmark(arguments: &Arguments) -> Result<()> {
    let mut cluster = Cluster::create(arguments)?;
    // Fills the bounded store of certificates, so that it adds nothing to the retained bytes.
    cluster.commit_decisions(arguments.single_decision_count, 1)?;
    for history_length in [arguments.decision_count, 10 * arguments.decision_count] {
        let missing_count = history_length.saturating_sub(cluster.registry.log_head().sequence);
        cluster.commit_decisions(missing_count, BURST_BLOCK_DECISION_COUNT)?;
        cluster.commit_decisions(SEPARATOR_BLOCK_COUNT, 1)?;
        println!(
            "after {} decisions, {} MB, and at most {} MB so far:",
            cluster.registry.log_head().sequence,
            measure_directory(cluster.directory.path())? / 1_000_000,
            cluster.peak_bytes / 1_000_000
        );
        cluster.measure_decisions(arguments.decision_count, BURST_BLOCK_DECISION_COUNT)?;
        cluster.measure_decisions(arguments.single_decision_count, 1)?;
        let mut durations = Vec::new();
        for _ in 0..RESTART_COUNT {
            cluster
                .commit_decisions(RESTART_INTERVAL_DECISION_COUNT, BURST_BLOCK_DECISION_COUNT)?;
            durations.push(cluster.restart_replica()?);
        }
        println!("  restart: {}", describe_durations(durations));
    }
    Ok(())
}

impl Cluster {
    fn create(arguments: &Arguments) -> Result<Self> {
        let (keys, directory) = (
            TestCluster::new(1),
            tempfile::tempdir_in(&arguments.directory)?,
        );
        let site_names =
            Vec::from_iter((0..arguments.site_count).map(|index| format!("site-{index}")));
        let sites = site_names
            .iter()
            .map(|name| create_site(name, ["dock", "lift"]));
        let genesis = Genesis {
            rules_version: arguments.rules_version.try_into()?,
            ..create_genesis(&keys.bundle, &create_key(1), sites)
        };
        create_data_directory(directory.path(), &genesis)?;
        let mut cluster = Self {
            replica: None,
            directory,
            keys,
            registry: Registry::create(&genesis)?.0,
            parent_digest: genesis.compute_hash(),
            rng: ChaCha8Rng::seed_from_u64(1),
            pruning_interval: arguments.pruning_interval,
            last_decision: None,
            last_record: MemoryRecords::default(),
            peak_bytes: 0,
        };
        cluster.restart_replica()?;
        for (index, name) in (0..).zip(&site_names) {
            let robot_indexes = index * SITE_ROBOT_COUNT..(index + 1) * SITE_ROBOT_COUNT;
            cluster.commit_block(vec![create_site_enrolment(name, robot_indexes)])?;
        }
        Ok(cluster)
    }

    /// Returns the time to open the storage, replay its log and load the state.
    fn restart_replica(&mut self) -> Result<Duration> {
        self.replica = None;
        let (start, keys) = (Instant::now(), &self.keys);
        let mut options = ReplicaOptions::new(
            ReplicaId(0),
            keys.identity_keys[0].clone(),
            keys.bundle.clone(),
            self.rng.random(),
        );
        // No peer reports its height, which in a healthy cluster ends this delay at once.
        options.pruning_delay = Duration::ZERO;
        let storage = DiskStorage::open(self.directory.path())?;
        let key_store = MemoryKeyStore::new(keys.attestation_keys[0].clone());
        self.replica = Some(Replica::new(
            read_clocks(),
            options,
            Box::new(storage),
            Box::new(key_store),
        )?);
        Ok(start.elapsed())
    }

    fn measure_decisions(&mut self, decision_count: u64, block_decision_count: u64) -> Result<()> {
        let (first_written, first_retained) = (
            read_written_bytes()?,
            measure_directory(self.directory.path())?,
        );
        let durations = self.commit_decisions(decision_count, block_decision_count)?;
        self.commit_decisions(SEPARATOR_BLOCK_COUNT, 1)?;
        let decision_count = decision_count + SEPARATOR_BLOCK_COUNT;
        let divide_growth =
            |first: u64, last: u64| (last as f64 - first as f64) / decision_count as f64;
        println!(
            "  blocks of {block_decision_count}: {:.0} bytes written and {:.0} retained for each decision; block: {}",
            divide_growth(first_written, read_written_bytes()?),
            divide_growth(first_retained, measure_directory(self.directory.path())?),
            describe_durations(durations)
        );
        Ok(())
    }

    /// Revokes and reinstates robots, of which low indexes are more likely. Returns each block's time.
    fn commit_decisions(
        &mut self,
        decision_count: u64,
        block_decision_count: u64,
    ) -> Result<Vec<Duration>> {
        let robot_count = self.registry.iter_robots().len() as f64;
        let blocks = (0..decision_count.div_ceil(block_decision_count)).map(|_| {
            let commands = (0..block_decision_count).map(|_| {
                let robot_id =
                    create_robot_id((self.rng.random::<f64>().powi(2) * robot_count) as u32);
                let action = match self.registry.get_robot(&robot_id) {
                    Some(record) if record.get_active_enrolment().is_none() => {
                        RobotAction::Reinstate {
                            expected_version: record.version,
                        }
                    }
                    _ => RobotAction::Revoke,
                };
                create_robot_command(robot_id.as_str(), action)
            });
            let mut commands = Vec::from_iter(commands);
            commands.extend(self.plan_pruning());
            let duration = self.commit_block(commands)?;
            self.peak_bytes = (self.peak_bytes).max(measure_directory(self.directory.path())?);
            Ok(duration)
        });
        blocks.collect()
    }

    fn plan_pruning(&self) -> Option<Command> {
        let end = self.last_decision?;
        let stored_count = end.head.sequence - self.registry.get_start_sequence();
        (stored_count >= self.pruning_interval?).then(|| Command::Configure {
            expected_version: self.registry.get_configuration().version,
            change: ConfigurationChange::PruneLog(end),
        })
    }

    /// Returns the time that the replica took to verify, execute and store the block.
    fn commit_block(&mut self, commands: Vec<Command>) -> Result<Duration> {
        let (height, first_index) = (
            self.registry.get_height().next(),
            self.registry.log_head().sequence,
        );
        let (bundle, key) = (&self.keys.bundle, create_key(1));
        let author = key.get_public_key().compute_fingerprint();
        let decisions = commands
            .into_par_iter()
            .enumerate()
            .map(|(index, command)| {
                let decision = Decision {
                    cluster_id: bundle.cluster,
                    request_id: u128::from(first_index + index as u64).to_le_bytes(),
                    created_at: WallTime(0),
                    author,
                    reason: format!("Lidar fault near the dock, ticket {index}"),
                    command,
                };
                decision.sign(&key)
            });
        let payload = Payload {
            decisions: decisions.collect(),
            ..Payload::default()
        };
        let block = Block {
            height,
            parent: self.parent_digest,
            author: ReplicaId(1),
            payload: codec::encode(&payload),
        };
        let committed = self.keys.certify_block(block);
        self.parent_digest = committed.certificate.block_digest;
        let frame = codec::encode(&PeerMessage::Blocks(vec![committed]));

        let (replica, registry) = (
            self.replica.as_mut().context("the replica is stopped")?,
            &mut self.registry,
        );
        let (last_decision, last_record) = (&mut self.last_decision, &mut self.last_record);
        let duration = std::thread::scope(|scope| {
            scope.spawn(|| {
                let mut executor = registry.begin_block(height);
                for signed in &payload.decisions {
                    executor
                        .apply_decision(signed, last_record)
                        .expect("memory is readable");
                }
                let mut effects = executor.finish();
                *last_decision = effects.records.last().map(ArchiveEnd::from);
                effects
                    .changes
                    .retain(|change| change.table == Table::Decisions);
                *last_record = MemoryRecords::default();
                last_record.apply_changes(effects.changes.pop());
            });
            let start = Instant::now();
            replica
                .handle_frame(read_clocks(), LinkId::Replica(ReplicaId(1)), &frame)
                .map(|()| start.elapsed())
        })?;
        while replica.poll_transmit().is_some() {}
        ensure!(
            replica.create_status(read_clocks()).height == height,
            "the replica refused block {height}"
        );
        if registry.get_rules_version() >= RulesVersion::V3 {
            self.parent_digest =
                compute_parent_digest(self.parent_digest, registry.log_head().log_hash);
        }
        Ok(duration)
    }
}

/// Returns the bytes that this process has passed to write calls.
fn read_written_bytes() -> Result<u64> {
    let text = fs::read_to_string("/proc/self/io")?;
    let value = text.lines().find_map(|line| line.strip_prefix("wchar: "));
    Ok(value.context("/proc/self/io has no wchar")?.parse()?)
}

/// Returns the allocated bytes of the files in `path`. A checkpoint may remove one meanwhile.
fn measure_directory(path: &Path) -> Result<u64> {
    let files = fs::read_dir(path)?.filter_map(|entry| entry.ok()?.metadata().ok());
    Ok(files.map(|metadata| metadata.blocks() * 512).sum())
}

fn describe_durations(mut durations: Vec<Duration>) -> String {
    durations.sort();
    let get_percentile = |rank| durations.get(durations.len() * rank / 100);
    let [median, p99, maximum] = [get_percentile(50), get_percentile(99), durations.last()]
        .map(|duration| duration.copied().unwrap_or_default());
    format!("median {median:.1?}, p99 {p99:.1?}, maximum {maximum:.1?}")
}
