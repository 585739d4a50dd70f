//! Moves two robots back and forth between two cells (R14), each of which has its own random faults.
//!
//! Each cell is a [`Simulation`], so a moving robot runs in both at once, as if it reached both buildings.
//! The cells share only the passing of time. The client takes each step from acknowledgements, and races
//! it with revocations. Each cell's history must satisfy P1 to P4, with a departure as a revocation.

use std::time::Duration;

use anyhow::{Result, bail, ensure};
use qlease_checker::{Action, Outcome};
use qlease_core::itinerary::{Hop, Itinerary, compute_document_hash};
use qlease_core::{ClusterId, Digest, Timing, ZoneId};
use qlease_registry::{Arrival, Command, ItineraryUpload, RobotAction, Transfer};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::node::{ZONE_COUNT, to_robot_id, to_site_id};
use crate::process::robot::create_robot_key;
use crate::random_run::Generator;
use crate::{Operation, RunReport, Simulation};

/// Both are in site 0.
const MOVING_ROBOTS: [u8; 2] = [0, 1];
const TICK: Duration = Duration::from_millis(50);
/// Time for three moves without faults.
const FAULT_TICK_COUNT: u32 = 360;
const RECOVERY_TICK_COUNT: u32 = 600;

/// Runs both cells, and returns the report of the first with the number of finished moves. The client
/// waits for `activation_delay` after a departure, which the product sets to the revocation bound.
pub fn run_moves(seed: u64, activation_delay: Duration) -> Result<RunReport> {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let mut generators = [(); 2].map(|()| Generator::new(rng.random()));
    let fault_kinds = generators.each_mut().map(Generator::sample_fault_kinds);
    let [first, second] = generators
        .each_ref()
        .map(|generator| Simulation::start(generator.setup.clone()));
    let mut run = MoveRun {
        cells: [first?, second?],
        rng,
        now: Duration::ZERO,
        activation_delay,
        move_count: 0,
    };
    let mut robots = run.create_robots()?;
    for tick in 0..FAULT_TICK_COUNT {
        for ((cell, generator), kinds) in
            run.cells.iter_mut().zip(&mut generators).zip(&fault_kinds)
        {
            if tick == 0 || run.rng.random_bool(0.1) {
                let faults = if tick == 0 {
                    generator.sample_behaviour()
                } else {
                    generator.sample_faults(kinds)
                };
                faults
                    .into_iter()
                    .try_for_each(|fault| cell.inject_fault(fault))?;
            }
            match generator.sample_operation() {
                Operation::ChangeRobot(robot, _) if MOVING_ROBOTS.contains(&robot) => {}
                operation if run.rng.random_bool(0.1) => cell.submit_operation(operation)?,
                _ => {}
            }
            // Otherwise the client could not learn the outcome of its own step.
            if cell.count_pending_decisions() == 0 && run.rng.random_bool(0.03) {
                cell.submit_operation(Operation::PruneLog)?;
            }
        }
        run.run_tick(&mut robots, true)?;
    }
    run.cells
        .iter_mut()
        .try_for_each(Simulation::repair_faults)?;
    for _ in 0..RECOVERY_TICK_COUNT {
        if robots.iter().all(MovingRobot::is_idle) {
            let [first, second] = run.cells.map(Simulation::finish);
            return Ok(RunReport {
                move_count: run.move_count,
                ..second.and(first)?
            });
        }
        run.run_tick(&mut robots, false)?;
    }
    bail!("liveness: a move or a revocation is not finished: {robots:?}")
}

struct MoveRun {
    cells: [Simulation; 2],
    rng: ChaCha8Rng,
    /// The client's monotonic clock.
    now: Duration,
    activation_delay: Duration,
    move_count: u64,
}

/// What the client knows about one robot.
#[derive(Debug)]
struct MovingRobot {
    index: u8,
    /// The cell that has the robot, or that gets it from an acknowledged departure.
    owner: usize,
    /// The highest acknowledged version in each cell.
    versions: [u64; 2],
    /// When the first revocation that is still in force was acknowledged.
    revoked_at: Option<Duration>,
    transfer: Transfer,
    step: Step,
    pending_step: Option<PendingEntry>,
    pending_revocation: Option<PendingEntry>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Step {
    Idle,
    Reinstate,
    Receive,
    Depart,
    Cancel,
    /// With the time at which it is due.
    Activate(Duration),
}

#[derive(Clone, Copy, Debug)]
struct PendingEntry {
    cell: usize,
    decision_id: u64,
}

impl MovingRobot {
    fn is_idle(&self) -> bool {
        self.step == Step::Idle && self.pending_revocation.is_none()
    }

    /// Returns whether `entry` has applied, once that is acknowledged.
    fn poll_entry(&mut self, entry: Option<PendingEntry>, cells: &[Simulation; 2]) -> Option<bool> {
        let PendingEntry { cell, decision_id } = entry?;
        match cells[cell].get_outcome(decision_id) {
            Outcome::Acknowledged { version, .. } => {
                self.versions[cell] = version.max(self.versions[cell]);
                Some(true)
            }
            Outcome::Rejected => Some(false),
            Outcome::Unknown => None,
        }
    }

    /// Returns the cell and the entry of the current step, and what that does to the grant there.
    fn create_entry(&self) -> Option<(usize, RobotAction, Action)> {
        let (owner, other, transfer) = (self.owner, 1 - self.owner, self.transfer.clone());
        let expected_version = self.versions[owner];
        Some(match self.step {
            Step::Idle => return None,
            Step::Reinstate => (
                owner,
                RobotAction::Reinstate { expected_version },
                Action::Reinstate,
            ),
            Step::Receive => {
                let arrival = Arrival {
                    expected_version: transfer.target_version,
                    transfer,
                    site_id: to_site_id(0),
                    zones: (0..ZONE_COUNT).map(ZoneId).collect(),
                    terms: Default::default(),
                    labels: Default::default(),
                    revocations: Vec::from_iter(self.revoked_at.map(|_| Digest::ZERO)),
                };
                (other, RobotAction::Receive(arrival.into()), Action::Revoke)
            }
            Step::Depart => (owner, RobotAction::Depart(transfer.into()), Action::Revoke),
            Step::Cancel => (
                other,
                RobotAction::CancelTransfer {
                    expected_version: self.versions[other],
                },
                Action::Revoke,
            ),
            Step::Activate(_) => {
                let effect = self
                    .revoked_at
                    .map_or(Action::Reinstate, |_| Action::Revoke);
                (owner, RobotAction::Activate { expected_version }, effect)
            }
        })
    }

    /// Creates an upload whose documents differ in each move, apart from the bundle.
    fn create_upload(&self) -> Command {
        let documents = vec![self.transfer.id.0.to_vec(), vec![1]];
        let hop = Hop {
            source: self.transfer.peer,
            certificate: compute_document_hash(&documents[0]),
            target_bundle: compute_document_hash(&documents[1]),
            epoch_changes: Vec::new(),
        };
        Command::StoreItinerary(Box::new(ItineraryUpload {
            robots: vec![(to_robot_id(self.index), self.transfer.id)],
            itinerary: Itinerary { hops: vec![hop] },
            documents,
        }))
    }
}

impl MoveRun {
    /// Both cells have enrolled the robots, so the second gives them up.
    fn create_robots(&mut self) -> Result<[MovingRobot; 2]> {
        let robots = MOVING_ROBOTS.map(|index| {
            let key_hash = create_robot_key(index).get_key_hash();
            MovingRobot {
                index,
                owner: 0,
                versions: [1, 2],
                revoked_at: None,
                transfer: Transfer {
                    id: Digest::ZERO,
                    peer: ClusterId([0; 16]),
                    source_version: 1,
                    target_version: 0,
                    origin: key_hash,
                    key_hash,
                },
                step: Step::Idle,
                pending_step: None,
                pending_revocation: None,
            }
        });
        for robot in &robots {
            let departure = RobotAction::Depart(robot.transfer.clone().into());
            self.submit_entry(robot.index, (1, departure, Action::Revoke))?;
        }
        self.cells[1].wait_until_converged()?;
        Ok(robots)
    }

    fn run_tick(&mut self, robots: &mut [MovingRobot], starts_operations: bool) -> Result<()> {
        self.cells
            .iter_mut()
            .try_for_each(|cell| cell.run_for(TICK))?;
        self.now += TICK;
        for robot in robots {
            let lease_count = self
                .cells
                .iter()
                .filter(|cell| cell.is_moving_normally(robot.index))
                .count();
            ensure!(lease_count < 2, "safety: both cells trust {robot:?}");
            let bound = Timing::default().get_revocation_bound();
            let is_revoked = robot
                .revoked_at
                .is_some_and(|time| self.now >= time + bound);
            ensure!(
                lease_count == 0 || !is_revoked,
                "safety: a revocation is lost: {robot:?}"
            );
            self.advance_revocation(robot, starts_operations)?;
            self.advance_move(robot, starts_operations)?;
        }
        Ok(())
    }

    fn advance_revocation(
        &mut self,
        robot: &mut MovingRobot,
        starts_operations: bool,
    ) -> Result<()> {
        let is_due = match robot.poll_entry(robot.pending_revocation, &self.cells) {
            Some(true) => {
                robot.pending_revocation = None;
                robot.revoked_at.get_or_insert(self.now);
                false
            }
            // The robot has left that cell.
            Some(false) => true,
            None => {
                starts_operations
                    && robot.pending_revocation.is_none()
                    && robot.step != Step::Reinstate
                    && self.rng.random_bool(0.005)
            }
        };
        if is_due {
            let action = match robot.step {
                Step::Activate(_) => RobotAction::RevokeIncoming {
                    transfer_id: robot.transfer.id,
                },
                _ => RobotAction::Revoke,
            };
            robot.pending_revocation =
                Some(self.submit_entry(robot.index, (robot.owner, action, Action::Revoke))?);
        }
        Ok(())
    }

    fn advance_move(&mut self, robot: &mut MovingRobot, starts_operations: bool) -> Result<()> {
        if let Some(is_applied) = robot.poll_entry(robot.pending_step, &self.cells) {
            robot.pending_step = None;
            robot.step = match (robot.step, is_applied) {
                (Step::Receive, true) => Step::Depart,
                (Step::Depart, true) => {
                    robot.owner = 1 - robot.owner;
                    self.cells[robot.owner].submit_command(robot.create_upload())?;
                    Step::Activate(self.now + self.activation_delay)
                }
                (Step::Depart, false) => Step::Cancel,
                (Step::Activate(_), true) => {
                    self.move_count += 1;
                    Step::Idle
                }
                // A revocation has changed the version.
                (step @ Step::Activate(_), false) => step,
                (_, true) => Step::Idle,
                (_, false) => bail!("a step that nothing can have preceded is rejected: {robot:?}"),
            };
        }
        if robot.step == Step::Idle && starts_operations {
            if robot.is_idle() && robot.revoked_at.is_some() && self.rng.random() {
                (robot.step, robot.revoked_at) = (Step::Reinstate, None);
            } else {
                robot.step = Step::Receive;
                robot.transfer.id = Digest(self.rng.random());
                robot.transfer.source_version = robot.versions[robot.owner];
                robot.transfer.target_version = robot.versions[1 - robot.owner];
            }
        }
        let is_waiting = matches!(robot.step, Step::Activate(time) if self.now < time);
        if let Some(entry) = robot
            .create_entry()
            .filter(|_| robot.pending_step.is_none() && !is_waiting)
        {
            robot.pending_step = Some(self.submit_entry(robot.index, entry)?);
        }
        Ok(())
    }

    fn submit_entry(
        &mut self,
        robot: u8,
        (cell, entry, effect): (usize, RobotAction, Action),
    ) -> Result<PendingEntry> {
        let simulation = &mut self.cells[cell];
        simulation.submit_operation(Operation::ApplyEntry(robot, entry, effect))?;
        Ok(PendingEntry {
            cell,
            decision_id: simulation.get_last_decision_id(),
        })
    }
}
