//! Random sequences of revocations, cuts, duplicate enrolments, reinstatements and resends, checked
//! against the registries of all cells.

use std::collections::{BTreeMap, BTreeSet};

use qlease_fixtures::create_robot_command;
use qlease_registry::RobotAction;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;

const SEED_COUNT: u64 = 12;
const STEP_COUNT: usize = 30;
/// The last two start unknown.
const ROBOT_IDS: [&str; 7] = ["a-1", "a-2", "b-1", "b-2", "c-1", "x-1", "x-2"];

struct History {
    cells: Cells,
    random: ChaCha8Rng,
    /// The robots that were active at a revocation of their ID, and have not gained trust since.
    due_revocations: BTreeSet<(usize, &'static str)>,
    /// The robots that were reinstated after the last revocation of their ID.
    reinstated_robots: BTreeSet<(usize, &'static str)>,
    case_counts: BTreeMap<&'static str, usize>,
}

#[tokio::test]
async fn no_order_of_revocations_cuts_and_resends_reports_a_false_success() {
    let mut case_counts = BTreeMap::new();
    for seed in 0..SEED_COUNT {
        println!("seed {seed}");
        let mut history = History {
            cells: Cells::start().await,
            random: ChaCha8Rng::seed_from_u64(seed),
            due_revocations: BTreeSet::new(),
            reinstated_robots: BTreeSet::new(),
            case_counts,
        };
        for _ in 0..STEP_COUNT {
            let index = history.random.random_range(0..CELL_NAMES.len());
            match history.random.random_range(0..10) {
                0..3 => history.revoke_robots().await,
                3..5 => (history.cells).set_silent(index, !history.cells.is_silent(index)),
                5..8 => history.add_trust(index),
                _ => history.resend_changes().await,
            }
        }
        (0..CELL_NAMES.len()).for_each(|index| history.cells.set_silent(index, false));
        history.resend_changes().await;
        // A cell can also hold a change for trust that preceded it, if the operator had not seen that.
        for change in history.cells.connect().load_pending_changes() {
            let mut change = change.unwrap();
            while change.submit_change(|_, _, _| ()).await.state == ChangeState::NeedsConfirmation {
                change.confirm_resend();
            }
        }
        assert_eq!(history.list_missed_robots(), [], "no cell is silent");
        case_counts = history.case_counts;
    }
    for case in ["success", "missing cell", "delivered", "held", "duplicate"] {
        assert!(case_counts.contains_key(case), "{case}: {case_counts:?}");
    }
}

impl History {
    async fn revoke_robots(&mut self) {
        let count = self.random.random_range(1..=3);
        let ids = Vec::from_iter(ROBOT_IDS.sample(&mut self.random, count).copied());
        let blocks_unknown_ids = self.random.random_bool(0.3);
        let mut robots = Vec::new();
        for index in 0..CELL_NAMES.len() {
            robots.extend(ids.iter().map(|id| (index, *id)));
        }
        self.reinstated_robots
            .retain(|robot| !robots.contains(robot));
        robots.retain(|(index, id)| self.cells.get_status(*index, id) == RobotStatus::Active);
        self.due_revocations.extend(&robots);
        let report = (self
            .cells
            .revoke_robots(&ids.join(" "), blocks_unknown_ids)
            .await)
            .unwrap();
        println!("revoke {ids:?}: {:?}", report.state);
        for (index, name) in CELL_NAMES.into_iter().enumerate() {
            if self.cells.is_silent(index) {
                assert!(report.state.is_pending(), "{report:?}");
                assert!(
                    list_missing_cells(&report).contains(&(name, true)),
                    "{report:?}"
                );
                self.count_case("missing cell");
            }
        }
        for (index, id) in robots {
            let is_revoked = self.cells.get_status(index, id) == RobotStatus::Revoked;
            assert!(
                is_revoked || self.cells.is_silent(index),
                "{id} in {index}: {report:?}"
            );
            assert!(
                !report.unknown_ids.contains(&id.parse().unwrap()),
                "{report:?}"
            );
        }
        if report.state == ChangeState::Acknowledged {
            self.count_case("success");
        }
    }

    /// Acts as an operator on site, who also reaches a silent cell.
    fn add_trust(&mut self, index: usize) {
        let id = *ROBOT_IDS.choose(&mut self.random).unwrap();
        let cluster = &self.cells.clusters[index];
        let record = (cluster
            .lock_state()
            .registry
            .get_robot(&id.parse().unwrap()))
        .cloned();
        let (action, case) = match record {
            None => {
                let (site_id, zones) = (SiteId::from_name("north"), create_zones(&[0]));
                (
                    create_enrol_action(hash_key(id), site_id, zones),
                    "duplicate",
                )
            }
            Some(record) if record.enrolment.is_none() => return,
            Some(record) => {
                let mut expected_version = record.version;
                if record.status == RobotStatus::Active {
                    cluster.apply_command(create_robot_command(id, RobotAction::Revoke));
                    expected_version += 1;
                }
                self.reinstated_robots.insert((index, id));
                (RobotAction::Reinstate { expected_version }, "reinstatement")
            }
        };
        cluster.apply_command(create_robot_command(id, action));
        println!("{case} of {id} in {index}");
        self.due_revocations.remove(&(index, id));
        self.count_case(case);
    }

    async fn resend_changes(&mut self) {
        let missed_count = self.list_missed_robots().len();
        let states = self.cells.resend_for_states().await;
        println!("resend: {states:?}");
        let missed_robots = self.list_missed_robots();
        if states
            .iter()
            .all(|state| *state == ChangeState::Acknowledged)
        {
            assert_eq!(missed_robots, [], "{states:?}");
        }
        if missed_robots.len() < missed_count {
            self.count_case("delivered");
        }
        if states.contains(&ChangeState::NeedsConfirmation) {
            self.count_case("held");
        }
        for (index, id) in &self.reinstated_robots {
            assert_eq!(
                self.cells.get_status(*index, id),
                RobotStatus::Active,
                "{id} in {index}"
            );
        }
    }

    /// Lists the robots that are still active although their revocation is due.
    fn list_missed_robots(&self) -> Vec<(usize, &'static str)> {
        let robots = self.due_revocations.iter().copied();
        Vec::from_iter(
            robots.filter(|(index, id)| self.cells.get_status(*index, id) == RobotStatus::Active),
        )
    }

    fn count_case(&mut self, case: &'static str) {
        *self.case_counts.entry(case).or_default() += 1;
    }
}
