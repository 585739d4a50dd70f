//! Changes and reads over several cells, of which some do not answer.

mod histories;
mod moves;

use std::time::Duration;

use qlease_client::*;
use qlease_core::SiteId;
use qlease_fixtures::{TestCluster, create_enrol_action, create_site, create_zones};
use qlease_registry::{Command, RobotChange, RobotStatus, RulesVersion};
use tempfile::TempDir;

use crate::mock_cluster::*;

const CELL_NAMES: [&str; 3] = ["a", "b", "c"];

/// Cell `a` has the robots `a-1` and `a-2` in the site `north` and the empty site `site-a`, and so on.
struct Cells {
    clusters: Vec<MockCluster>,
    directory: TempDir,
}

impl Cells {
    async fn start() -> Self {
        let mut clusters = Vec::new();
        for (seed, name) in (1..).zip(CELL_NAMES) {
            let keys = TestCluster::new(seed);
            let cluster = MockCluster::with_keys(keys, RulesVersion::LATEST).await;
            cluster.apply_command(Command::CreateSite(create_site(
                &format!("site-{name}"),
                ["dock"],
            )));
            for number in 1..=2 {
                cluster.enrol_robot(&format!("{name}-{number}")).await;
            }
            clusters.push(cluster);
        }
        let directory = tempfile::tempdir().unwrap();
        Self {
            clusters,
            directory,
        }
    }

    /// Returns the fleet of a new process. Only the silent cells time out.
    fn connect(&self) -> Fleet {
        let connect_cell = |(index, cluster): (usize, &MockCluster)| {
            let mut options = ClientOptions {
                cell_name: CELL_NAMES[index].parse().ok(),
                connects_on_demand: true,
                pending_directory: Some(self.directory.path().into()),
                ..cluster.options.clone()
            };
            if self.is_silent(index) {
                options.timeout = Duration::from_millis(20);
            }
            Client::connect(options).unwrap()
        };
        Fleet::new(self.clusters.iter().enumerate().map(connect_cell).collect()).unwrap()
    }

    fn set_silent(&self, index: usize, is_silent: bool) {
        let behaviour = if is_silent {
            Behaviour::Silent
        } else {
            Behaviour::Correct
        };
        self.clusters[index].lock_state().behaviours = [behaviour; 7];
    }

    fn is_silent(&self, index: usize) -> bool {
        self.clusters[index].lock_state().behaviours[0] == Behaviour::Silent
    }

    fn get_status(&self, index: usize, id: &str) -> RobotStatus {
        let state = self.clusters[index].lock_state();
        (state.registry.get_robot(&id.parse().unwrap()))
            .map_or(RobotStatus::Unenrolled, |record| record.status)
    }

    async fn revoke_robots(
        &self,
        text: &str,
        block_unknown_ids: bool,
    ) -> Result<ChangeReport, ClientError> {
        let options = PlanOptions {
            block_unknown_ids,
            ..PlanOptions::default()
        };
        apply_operation(
            &self.connect(),
            &select_arguments(text),
            RobotOperation::Revoke,
            options,
        )
        .await
    }

    async fn resend_changes(&self) -> Vec<ChangeReport> {
        let mut reports = Vec::new();
        for change in self.connect().load_pending_changes() {
            reports.push(change.unwrap().submit_change(|_, _, _| ()).await);
        }
        reports
    }

    async fn resend_for_states(&self) -> Vec<ChangeState> {
        Vec::from_iter(
            self.resend_changes()
                .await
                .iter()
                .map(|report| report.state),
        )
    }
}

fn select_arguments(text: &str) -> Selector {
    Selector {
        ids: vec![text.into()],
        has_arguments: true,
        ..Selector::default()
    }
}

async fn apply_operation(
    fleet: &Fleet,
    selector: &Selector,
    operation: RobotOperation,
    options: PlanOptions,
) -> Result<ChangeReport, ClientError> {
    let plan = fleet.plan_change(selector, &operation, options).await?;
    Ok(fleet
        .sign_change(plan, "test")
        .submit_change(|_, _, _| ())
        .await)
}

fn list_missing_cells(report: &ChangeReport) -> Vec<(&str, bool)> {
    Vec::from_iter((report.missing_cells.iter()).map(|cell| (cell.cell.as_str(), cell.is_saved)))
}

#[tokio::test]
async fn list_of_ids_is_read_over_all_cells() {
    let cells = Cells::start().await;
    for text in ["a-1 not b-1", "a-1 except c-2"] {
        let error = cells.revoke_robots(text, true).await.unwrap_err();
        assert!(
            matches!(error, ClientError::Input(InputError::AmbiguousList(_))),
            "{error}"
        );
    }
    let report = cells.revoke_robots("a-1 B-1 c-9", false).await.unwrap();
    assert_eq!(
        (report.state, report.applied_count),
        (ChangeState::Rejected, 2)
    );
    assert_eq!(report.unknown_ids, ["c-9".parse().unwrap()]);
    assert_eq!(report.not_applied[0].suggestions[0].as_str(), "c-1");
    assert_eq!(cells.get_status(1, "b-1"), RobotStatus::Revoked);

    let report = cells
        .revoke_robots("a-2 x-7 c-1.example.com", true)
        .await
        .unwrap();
    assert_eq!(report.unknown_ids, ["c-1.example.com".parse().unwrap()]);
    for index in 0..3 {
        assert_eq!(cells.get_status(index, "x-7"), RobotStatus::Revoked);
    }
    assert_eq!(cells.get_status(1, "a-2"), RobotStatus::Unenrolled);
    assert!(cells.resend_changes().await.is_empty());
}

#[tokio::test]
async fn chosen_cell_does_not_block_the_robot_of_another() {
    let cells = Cells::start().await;
    let fleet = cells
        .connect()
        .choose_cells(&["a".parse().unwrap()])
        .unwrap();
    let options = PlanOptions {
        block_unknown_ids: true,
        ..PlanOptions::default()
    };
    let report = apply_operation(
        &fleet,
        &select_arguments("b-1"),
        RobotOperation::Revoke,
        options,
    )
    .await
    .unwrap();
    assert_eq!(report.state, ChangeState::Rejected);
    assert!(report.not_applied[0].message.starts_with("cell b: "));
    assert_eq!(cells.get_status(0, "b-1"), RobotStatus::Unenrolled);
    assert_eq!(cells.get_status(1, "b-1"), RobotStatus::Active);
}

#[tokio::test]
async fn revocation_is_saved_for_each_silent_cell_and_no_id_of_one_is_unknown_to_another() {
    let cells = Cells::start().await;
    cells.clusters[2].enrol_robot("a-1").await;
    cells.set_silent(1, true);
    cells.set_silent(2, true);
    let error = cells.revoke_robots("a-1 not b-1", false).await.unwrap_err();
    assert!(
        matches!(error, ClientError::Input(InputError::AmbiguousList(_))),
        "{error}"
    );
    let report = cells.revoke_robots("a-1 B-1 c-1", false).await.unwrap();
    assert_eq!(
        (report.state, report.applied_count),
        (ChangeState::NotSent, 1)
    );
    assert_eq!(list_missing_cells(&report), [("b", true), ("c", true)]);
    assert_eq!(report.not_applied, []);

    cells.set_silent(1, false);
    assert_eq!(
        cells.resend_for_states().await,
        [ChangeState::OutcomeUnknown; 2]
    );
    assert_eq!(cells.get_status(1, "b-1"), RobotStatus::Revoked);
    cells.set_silent(2, false);
    assert_eq!(
        cells.resend_for_states().await,
        [ChangeState::Acknowledged; 2]
    );
    for id in ["a-1", "c-1"] {
        assert_eq!(cells.get_status(2, id), RobotStatus::Revoked);
    }
    assert_eq!(cells.resend_for_states().await, []);
}

#[tokio::test]
async fn id_is_blocked_only_once_every_cell_has_answered() {
    let cells = Cells::start().await;
    cells.set_silent(1, true);
    let report = cells.revoke_robots("b-1 x-7", true).await.unwrap();
    assert!(report.state.is_pending());
    assert_eq!(cells.get_status(0, "x-7"), RobotStatus::Unenrolled);
    cells.set_silent(1, false);
    assert_eq!(
        cells.resend_for_states().await,
        [ChangeState::Acknowledged; 3]
    );
    for index in 0..3 {
        assert_eq!(cells.get_status(index, "x-7"), RobotStatus::Revoked);
        assert_eq!(
            cells.get_status(index, "b-1") == RobotStatus::Revoked,
            index == 1
        );
    }
}

#[tokio::test]
async fn returning_cell_without_the_robot_gets_no_decision() {
    let cells = Cells::start().await;
    cells.set_silent(1, true);
    cells.revoke_robots("a-1", false).await.unwrap();
    cells.set_silent(1, false);
    let head = cells.clusters[1].lock_state().registry.log_head();
    assert_eq!(cells.resend_for_states().await, [ChangeState::Acknowledged]);
    assert_eq!(cells.clusters[1].lock_state().registry.log_head(), head);
    assert_eq!(cells.resend_for_states().await, []);
}

#[tokio::test]
async fn silent_cell_makes_a_selection_incomplete_and_prevents_an_addition_of_trust() {
    let (cells, options) = (Cells::start().await, PlanOptions::default());
    cells.set_silent(2, true);
    let (fleet, selector) = (
        cells.connect(),
        Selector {
            search: "-1".into(),
            ..Selector::default()
        },
    );
    let report = apply_operation(&fleet, &selector, RobotOperation::Revoke, options)
        .await
        .unwrap();
    assert_eq!(
        (report.state, report.applied_count),
        (ChangeState::Incomplete, 2)
    );
    assert_eq!(list_missing_cells(&report), [("c", true)]);
    let (robots, failures) = fleet.list_robots(&selector).await.unwrap();
    assert_eq!((robots.len(), failures.len()), (2, 1));

    let selector = Selector {
        revoked_by: vec![report.decisions[0].digest],
        ..Selector::default()
    };
    let error = apply_operation(&fleet, &selector, RobotOperation::Reinstate, options)
        .await
        .unwrap_err();
    assert!(
        error.lacks_quorum() && error.to_string().starts_with("cell c: "),
        "{error}"
    );
    cells.set_silent(2, false);
    let report = apply_operation(
        &cells.connect(),
        &selector,
        RobotOperation::Reinstate,
        options,
    )
    .await
    .unwrap();
    assert_eq!(
        (report.state, report.reinstated_count),
        (ChangeState::Acknowledged, 2)
    );
}

#[tokio::test]
async fn checks_of_a_selection_cover_all_cells() {
    let (cells, options) = (Cells::start().await, PlanOptions::default());
    let fleet = cells.connect();
    let plan_error = async |text, operation| match fleet
        .plan_change(&select_arguments(text), &operation, options)
        .await
    {
        Err(ClientError::Input(error)) => error,
        result => panic!("{result:?}"),
    };
    let error = plan_error("a-1 b-1", RobotOperation::Retire).await;
    assert_eq!(error, InputError::BulkRetirement { active_count: 2 });
    cells.clusters[0].revoke_robot("a-1").await;
    cells.clusters[1].revoke_robot("b-1").await;
    let error = plan_error("a-1 b-1", RobotOperation::Reinstate).await;
    assert!(matches!(error, InputError::MixedRevocations(list) if list.len() == 2));

    cells.clusters[2].enrol_robot("a-1").await;
    let error = plan_error("a-1", RobotOperation::Reinstate).await;
    assert!(matches!(error, InputError::DuplicateId { .. }), "{error}");
    let selector = select_arguments("a-1");
    let plan = fleet.plan_verified_change(&selector, &RobotOperation::Revoke, options);
    assert_eq!(plan.await.unwrap().preview.robots.len(), 2);
    let (duplicates, _) = fleet.find_duplicates().await;
    assert_eq!(
        duplicates[0].to_string(),
        "robot a-1 is revoked in cell a, and active in cell c"
    );
    assert_eq!((duplicates.len(), duplicates[1].kind), (2, "key"));
}

#[tokio::test]
async fn enrolment_needs_every_cell_unless_its_cell_is_chosen() {
    let cells = Cells::start().await;
    let check_enrolments = async |fleet: Fleet| {
        let changes =
            [("b-1", "new-1"), ("new-2", "b-2"), ("new-3", "new-3")].map(|(id, key)| RobotChange {
                robot_id: id.parse().unwrap(),
                action: create_enrol_action(
                    hash_key(key),
                    SiteId::from_name("north"),
                    create_zones(&[0]),
                ),
            });
        let cell = fleet.get_cells()[0].clone();
        let part = cell.plan_entries(changes.into()).await;
        let mut plan = FleetPlan::from_parts(vec![(cell, part)]);
        let unchecked = fleet.exclude_duplicates(&mut plan).await?;
        let ids = Vec::from_iter(
            plan.iter_changes()
                .map(|change| change.robot_id.to_string()),
        );
        Ok::<_, ClientError>((ids, unchecked.len()))
    };
    assert_eq!(
        check_enrolments(cells.connect()).await.unwrap(),
        (vec!["new-3".into()], 0)
    );
    cells.set_silent(2, true);
    assert!(
        check_enrolments(cells.connect())
            .await
            .unwrap_err()
            .lacks_quorum()
    );
    let chosen = cells
        .connect()
        .choose_cells(&["a".parse().unwrap()])
        .unwrap();
    assert_eq!(
        check_enrolments(chosen).await.unwrap(),
        (vec!["new-3".into()], 1)
    );
}
