//! Creates the cluster and enrols the fleet.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::DefaultHasher;
use std::sync::LazyLock;

use anyhow::Result;
use qlease_core::{ReplicaId, SigningKey};
use qlease_fixtures::{TestCluster, create_genesis, create_site};
use qlease_registry::{GatewayKey, Genesis};
use qlease_replica::{AttestationSchedule, ReplicaOptions};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::{Simulation, VERIFICATION_TIME};
use crate::adversary::Adversary;
use crate::event_loop::{EventLoop, START_TIME};
use crate::machine::Machine;
use crate::network::Network;
use crate::node::{
    GATEWAY_COUNT, GATEWAY_SITES, REPLICA_COUNT, ROBOT_COUNT, SITE_NAMES, ZONE_COUNT, to_site_id,
};
use crate::observer::Observer;
use crate::process::gateway::GatewayProcess;
use crate::process::operator::OperatorProcess;
use crate::process::replica::ReplicaProcess;
use crate::process::robot::RobotProcess;
use crate::{Node, Operation};

const ATTESTATION_INTERVAL_MS: u16 = 50;

static CLUSTER: LazyLock<TestCluster> = LazyLock::new(|| create_cluster(1));
/// Keys outside the cluster: index 0 for the replacement replica, and index 1 for the operator.
static SPARE_KEYS: LazyLock<TestCluster> = LazyLock::new(|| create_cluster(2));

fn create_cluster(seed: u64) -> TestCluster {
    TestCluster::with_suite(
        seed,
        7,
        qlease_core::Epoch(0),
        qlease_core::SignatureSuite::CLUSTER_DEFAULT,
    )
}

/// The parameters that are fixed for a run.
#[derive(Clone, Debug)]
pub struct Setup {
    /// Seeds delays, clock offsets, nonces and the adversary.
    pub seed: u64,
    /// The replicas that the adversary controls.
    pub byzantine_replicas: Vec<u8>,
    /// Further replicas that count as faulty, because their disks may be rolled back unnoticed (R6).
    pub rolled_back_replicas: Vec<u8>,
    /// The duration of a hash chain, or 0 to sign every attestation.
    pub chain_duration_ms: u32,
    /// The blocks that replicas keep. A small number forces snapshot transfers.
    pub retained_block_count: u64,
}

impl Setup {
    pub(crate) fn create_replica(&self, index: u8) -> Result<ReplicaProcess> {
        let is_replacement = Node::Replica(index) == Node::REPLACEMENT;
        let (keys, id) = if is_replacement {
            (&*SPARE_KEYS, 0)
        } else {
            (&*CLUSTER, index)
        };
        let identity_key = keys.identity_keys[usize::from(id)].clone();
        let attestation_key = keys.attestation_keys[usize::from(id)].clone();
        let options = ReplicaOptions {
            schedule: AttestationSchedule::new(ATTESTATION_INTERVAL_MS, self.chain_duration_ms),
            retained_block_count: self.retained_block_count,
            // Replicas then delete a pruned log at different times, and during the faults.
            pruning_delay: std::time::Duration::from_millis(500) * u32::from(index),
            ..ReplicaOptions::new(ReplicaId(id), identity_key, CLUSTER.bundle.clone(), [0; 32])
        };
        let genesis = Self::create_genesis();
        let operator_key_hash = genesis.operators[0].public_key.compute_fingerprint();
        let mut replica = ReplicaProcess::new(options, attestation_key, operator_key_hash);
        if !is_replacement {
            replica.initialize_disk(&genesis)?;
        }
        Ok(replica)
    }

    pub(crate) fn create_gateway(index: u8) -> GatewayProcess {
        GatewayProcess::new(
            to_site_id(GATEWAY_SITES[usize::from(index)]),
            CLUSTER.bundle.clone(),
        )
    }

    pub(crate) fn create_robot(index: u8) -> RobotProcess {
        RobotProcess::new(index, &CLUSTER.bundle)
    }

    /// Returns the key of the only operator, an administrator.
    pub fn get_operator_key() -> &'static SigningKey {
        &SPARE_KEYS.identity_keys[1]
    }

    /// Creates the initial state of the simulated cluster.
    pub fn create_genesis() -> Genesis {
        let sites = SITE_NAMES
            .map(|name| create_site(name, (0..ZONE_COUNT).map(|zone| format!("zone-{zone}"))));
        Genesis {
            gateway_keys: (0..)
                .zip(GATEWAY_SITES)
                .map(|(index, site)| (Node::Gateway(index), site))
                .chain((0..SITE_NAMES.len() as u8).map(|site| (Node::Observer(site), site)))
                .enumerate()
                .map(|(index, (node, site))| GatewayKey {
                    site_id: to_site_id(site),
                    name: format!("gateway-{index}"),
                    fingerprint: node.compute_key_hash(),
                })
                .collect(),
            ..create_genesis(&CLUSTER.bundle, Self::get_operator_key(), sites)
        }
    }
}

impl Simulation {
    /// Starts a cluster with clocks spread over their tolerance, and waits until the fleet is enrolled.
    pub fn start(setup: Setup) -> Result<Self> {
        let mut simulation = Self::create(setup)?;
        simulation.start_machines()?;
        Ok(simulation)
    }

    pub(crate) fn create(setup: Setup) -> Result<Self> {
        let mut rng = ChaCha8Rng::seed_from_u64(setup.seed);
        let bundle = &CLUSTER.bundle;
        let operator = OperatorProcess::new(
            Setup::get_operator_key().clone(),
            bundle.clone(),
            SPARE_KEYS.bundle.replicas[0].clone(),
        );
        Ok(Self {
            recording: None,
            event_loop: EventLoop::new(
                create_machines(&mut rng),
                Network::new(ChaCha8Rng::from_rng(&mut rng)),
            ),
            replicas: (0..=REPLICA_COUNT)
                .map(|index| setup.create_replica(index))
                .collect::<Result<_>>()?,
            gateways: (0..GATEWAY_COUNT).map(Setup::create_gateway).collect(),
            robots: (0..ROBOT_COUNT).map(Setup::create_robot).collect(),
            operator,
            adversary: Adversary::new(ChaCha8Rng::from_rng(&mut rng)),
            observer: Observer::default(),
            lagging_replicas: BTreeSet::new(),
            verification_time: VERIFICATION_TIME,
            has_replacement: false,
            has_lost_votes: false,
            next_maintenance_time: START_TIME,
            step_count: 0,
            suspension_count: 0,
            trace_hasher: DefaultHasher::new(),
            setup,
            rng,
        })
    }

    pub(crate) fn start_machines(&mut self) -> Result<()> {
        let nodes = self
            .event_loop
            .machines
            .keys()
            .filter(|node| **node != Node::REPLACEMENT);
        let (robots, servers): (Vec<Node>, _) =
            nodes.partition(|node| matches!(node, Node::Robot(_)));
        servers
            .into_iter()
            .try_for_each(|node| self.restart_node(node))?;
        self.submit_operation(Operation::EnrolFleet)?;
        self.wait_until_acknowledged()?;
        robots
            .into_iter()
            .try_for_each(|node| self.restart_node(node))?;
        Ok(())
    }
}

fn create_machines(rng: &mut ChaCha8Rng) -> BTreeMap<Node, Machine> {
    let clients = (0..GATEWAY_COUNT)
        .map(Node::Gateway)
        .chain((0..ROBOT_COUNT).map(Node::Robot));
    let mut machines = BTreeMap::<Node, Machine>::new();
    for node in Node::list_replicas().chain(clients).chain([Node::Operator]) {
        let tolerance_ms = node.get_clock_tolerance_ms();
        // Clamping puts half of the clocks exactly at the edge of their tolerance.
        let offset_ms: i64 = rng.random_range(-2 * tolerance_ms..=2 * tolerance_ms);
        machines.entry(node).or_default().clock_offset_ms =
            offset_ms.clamp(-tolerance_ms, tolerance_ms);
    }
    machines
}
