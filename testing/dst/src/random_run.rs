//! Draws a setup, a workload and a fault schedule from one seed.
//!
//! Each seed enables a random subset of the fault kinds. With all kinds in every run, the cluster
//! would rarely have a quorum, and most runs would commit nothing while faults are active.

use std::time::Duration;

use anyhow::Result;
use qlease_byzantine::gateway::GatewayBehaviour;
use qlease_checker::Action;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use strum::VariantArray;

use crate::node::{GATEWAY_COUNT, REPLICA_COUNT, ROBOT_COUNT, ZONE_COUNT};
use crate::{
    Behaviour, Conditions, Fault, Node, Operation, RobotFeatures, RunReport, Setup, Simulation,
};

/// Each step submits at most one decision, and a pruning or a replay, and injects at most one kind of fault.
const SAFETY_STEP_COUNT: usize = 30;
const HOUR_MS: i64 = 3_600_000;

pub(crate) type FaultKind = fn(&mut Generator) -> Vec<Fault>;

const FAULT_KINDS: [FaultKind; 12] = [
    Generator::sample_crash,
    Generator::sample_total_restart,
    Generator::sample_pause,
    Generator::sample_partition,
    Generator::sample_hidden_commits,
    Generator::sample_conditions,
    Generator::sample_behaviour,
    Generator::sample_gateway_behaviours,
    Generator::sample_airtime,
    Generator::sample_clock_step,
    Generator::sample_power_loss,
    Generator::sample_disk_loss,
];

/// Runs a safety phase with random faults and then the liveness phase.
pub fn run_seed(seed: u64) -> Result<RunReport> {
    let mut generator = Generator::new(seed);
    tracing::info!(setup = ?generator.setup);
    let mut simulation = Simulation::start(generator.setup.clone())?;
    let fault_kinds = generator.sample_fault_kinds();
    let pruning_probability = generator.choose_item(&[0.0, 0.3]);

    let mut faults = generator.sample_behaviour();
    faults.extend(generator.sample_robot_features());
    faults.extend(generator.sample_gateway_behaviours());
    for _ in 0..SAFETY_STEP_COUNT {
        faults
            .drain(..)
            .try_for_each(|fault| simulation.inject_fault(fault))?;
        simulation.run_for(generator.sample_duration(400))?;
        if generator.rng.random_bool(0.6) {
            simulation.submit_operation(generator.sample_operation())?;
        }
        if generator.rng.random_bool(pruning_probability) {
            let replay = Operation::Replay(generator.rng.random_range(0..SAFETY_STEP_COUNT));
            simulation.submit_operation(generator.choose_item(&[Operation::PruneLog, replay]))?;
        }
        // A short wait puts the next fault in the middle of a consensus round.
        let wait_max_ms = generator.choose_item(&[40, 400]);
        simulation.run_for(generator.sample_duration(wait_max_ms))?;
        faults = generator.sample_faults(&fault_kinds);
    }
    simulation.finish()
}

pub(crate) struct Generator {
    rng: ChaCha8Rng,
    pub(crate) setup: Setup,
    /// The only replicas that may lose their disks or be replaced, so that five keep their votes.
    disk_loss_replicas: [u8; 2],
    killed_nodes: Vec<Node>,
}

impl Generator {
    pub(crate) fn new(seed: u64) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let mut replicas = Vec::from_iter(0..REPLICA_COUNT);
        replicas.shuffle(&mut rng);
        let (byzantine_replicas, rolled_back_replicas) =
            replicas[..2].split_at(rng.random_range(0..5).min(2));
        let disk_loss_offset = if rolled_back_replicas.is_empty() {
            rng.random_range(0..4)
        } else {
            0
        };
        let setup = Setup {
            seed: rng.random(),
            byzantine_replicas: byzantine_replicas.to_vec(),
            rolled_back_replicas: rolled_back_replicas.to_vec(),
            chain_duration_ms: [0, 500, 3000][rng.random_range(0..3)],
            retained_block_count: [2, 10_000][rng.random_range(0..2)],
        };
        Self {
            rng,
            setup,
            disk_loss_replicas: [replicas[disk_loss_offset], replicas[disk_loss_offset + 1]],
            killed_nodes: Vec::new(),
        }
    }

    pub(crate) fn sample_fault_kinds(&mut self) -> Vec<FaultKind> {
        let mut fault_kinds = FAULT_KINDS.to_vec();
        fault_kinds.shuffle(&mut self.rng);
        fault_kinds.truncate(self.rng.random_range(1..=FAULT_KINDS.len()));
        fault_kinds
    }

    /// Returns faults of one of `fault_kinds`, repairs, or nothing.
    pub(crate) fn sample_faults(&mut self, fault_kinds: &[FaultKind]) -> Vec<Fault> {
        match self.rng.random_range(0..10) {
            0..5 => self.choose_item(fault_kinds)(self),
            5..7 => self.create_repairs(),
            _ => Vec::new(),
        }
    }

    fn choose_item<T: Clone>(&mut self, items: &[T]) -> T {
        items[self.rng.random_range(0..items.len())].clone()
    }

    fn sample_duration(&mut self, duration_max_ms: u64) -> Duration {
        Duration::from_micros(self.rng.random_range(0..duration_max_ms * 1000))
    }

    fn sample_replica(&mut self) -> Node {
        Node::Replica(self.rng.random_range(0..=REPLICA_COUNT))
    }

    fn sample_node(&mut self) -> Node {
        match self.rng.random_range(0..4) {
            0 => Node::Gateway(self.rng.random_range(0..GATEWAY_COUNT)),
            1 => Node::Robot(self.rng.random_range(0..ROBOT_COUNT)),
            _ => self.sample_replica(),
        }
    }

    pub(crate) fn sample_operation(&mut self) -> Operation {
        let zones = vec![self.rng.random_range(0..ZONE_COUNT)];
        let action = match self.rng.random_range(0..100) {
            0..25 => Action::Revoke,
            25..58 => Action::Reinstate,
            58..70 => Action::RemoveZones { zones },
            70..88 => Action::Admit { zones },
            88..94 => Action::Move {
                site: self.rng.random_range(0..2),
                zones,
            },
            94 => Action::Retire,
            95 => return Operation::RotateKeys,
            96 => return Operation::ChangeSuite(qlease_core::SignatureSuite::MlDsa44),
            97 => return Operation::ChangeSuite(qlease_core::SignatureSuite::Delegated),
            _ => return Operation::ReplaceReplica(self.disk_loss_replicas[0]),
        };
        Operation::ChangeRobot(self.rng.random_range(0..ROBOT_COUNT), action)
    }

    fn create_repairs(&mut self) -> Vec<Fault> {
        self.killed_nodes
            .drain(..)
            .map(Fault::Restart)
            .chain([Fault::HealNetwork])
            .collect()
    }

    fn sample_crash(&mut self) -> Vec<Fault> {
        let node = self.sample_node();
        if self.rng.random() {
            return vec![Fault::Restart(node)];
        }
        self.killed_nodes.push(node);
        vec![Fault::Kill(node)]
    }

    fn sample_total_restart(&mut self) -> Vec<Fault> {
        Node::list_replicas().map(Fault::Restart).collect()
    }

    fn sample_pause(&mut self) -> Vec<Fault> {
        vec![Fault::Pause(self.sample_node(), self.sample_duration(4000))]
    }

    fn sample_partition(&mut self) -> Vec<Fault> {
        let count = self.rng.random_range(1..8);
        match self.rng.random_range(0..3) {
            0 => vec![Fault::Partition(
                (0..ROBOT_COUNT).map(Node::Robot).collect(),
            )],
            1 => vec![Fault::Partition(
                (0..count).map(|_| self.sample_node()).collect(),
            )],
            _ => (0..count)
                .flat_map(|_| {
                    [
                        Fault::CutLink(self.sample_node(), self.sample_node()),
                        Fault::CutLink(Node::Operator, self.sample_replica()),
                    ]
                })
                .collect(),
        }
    }

    fn sample_hidden_commits(&mut self) -> Vec<Fault> {
        (0..self.rng.random_range(1..=3))
            .map(|_| Fault::HideCommits(self.sample_replica()))
            .collect()
    }

    fn sample_conditions(&mut self) -> Vec<Fault> {
        vec![Fault::SetConditions(Conditions {
            delay_max_ms: self.choose_item(&[2, 35, 100, 400]),
            loss_probability: self.choose_item(&[0.0, 0.05, 0.3]),
            tampering_probability: self.choose_item(&[0.0, 0.02, 0.2]),
        })]
    }

    pub(crate) fn sample_behaviour(&mut self) -> Vec<Fault> {
        use qlease_byzantine::Behaviour::*;
        vec![Fault::SetBehaviour(Behaviour {
            drop_probability: self.choose_item(&[0.0, 0.0, 0.3, 1.0]),
            tampering_probability: self.choose_item(&[0.0, 0.05, 0.5]),
            equivocation_probability: self.choose_item(&[0.0, 0.3, 1.0]),
            acknowledges_early: self.rng.random(),
            signs_stale_state: self.rng.random(),
            understates_time: self.rng.random(),
            understates_height: self.rng.random(),
            proposes_empty_blocks: false,
            additional: self.rng.random::<bool>().then(|| {
                self.choose_item(&[
                    SignStaleState,
                    SignFutureExpiry,
                    Equivocate,
                    CensorRevocations,
                    CensorRecovery,
                    FalseHistory,
                    FalseHeight,
                    FalsifyTime,
                    WithholdSignatures,
                    IntermittentSignatures,
                    InvalidSignatures,
                ])
            }),
        })]
    }

    fn sample_gateway_behaviours(&mut self) -> Vec<Fault> {
        let behaviour_count = self.choose_item(&[0, 1, 1, 2, 4]);
        vec![Fault::SetGatewayBehaviours {
            gateway: self.rng.random_range(0..GATEWAY_COUNT),
            behaviours: (0..behaviour_count)
                .map(|_| self.choose_item(GatewayBehaviour::VARIANTS))
                .collect(),
            reply_delay: self.sample_duration(4000) / self.choose_item(&[1, 10]),
        }]
    }

    /// The fleet sends 10 to 100 datagrams a second, so these airtimes range from idle to overloaded.
    fn sample_airtime(&mut self) -> Vec<Fault> {
        vec![Fault::SetAirtime(Duration::from_millis(
            self.choose_item(&[0, 10, 30, 80]),
        ))]
    }

    fn sample_robot_features(&mut self) -> Vec<Fault> {
        let pose_probability = self.choose_item(&[0.0, 0.0, 0.8]);
        (0..ROBOT_COUNT)
            .map(|robot| {
                let features = RobotFeatures {
                    has_grant_table: self.rng.random_bool(0.7),
                    has_pose: self.rng.random_bool(pose_probability),
                };
                Fault::SetRobotFeatures(robot, features)
            })
            .collect()
    }

    /// A robot's clock may have any offset. A replica's is stepped further than R7 tolerates, since
    /// a small error is a third fault, and to a value of its own, since a common error is undetectable.
    fn sample_clock_step(&mut self) -> Vec<Fault> {
        let (node, offset_ms) = if self.rng.random() {
            let offset_max_ms = self.choose_item(&[250, 5000, HOUR_MS]);
            (
                Node::Robot(self.rng.random_range(0..ROBOT_COUNT)),
                self.rng.random_range(0..=offset_max_ms),
            )
        } else {
            let index = self.rng.random_range(0..REPLICA_COUNT);
            (Node::Replica(index), 1000 * (i64::from(index) + 1))
        };
        vec![Fault::SetClockOffset(
            node,
            offset_ms * self.choose_item(&[-1, 0, 1]),
        )]
    }

    fn sample_power_loss(&mut self) -> Vec<Fault> {
        (0..self.rng.random_range(1..8))
            .map(|_| Fault::InterruptWrite {
                node: self.sample_replica(),
                // A vote or commit takes up to four operations, and a checkpoint about 30.
                operation_count: self.rng.random_range(0..40) % self.choose_item(&[4, 40]),
                seed: self.rng.random(),
            })
            .collect()
    }

    fn sample_disk_loss(&mut self) -> Vec<Fault> {
        let index = self.disk_loss_replicas[self.rng.random_range(0..2)];
        let node = Node::Replica(index);
        if self.setup.rolled_back_replicas.contains(&index) {
            return vec![self.choose_item(&[
                Fault::BackUpDisk(node),
                Fault::RestoreDisk(node),
                Fault::EraseDisk(node),
            ])];
        }
        vec![Fault::EraseDisk(node)]
    }
}
