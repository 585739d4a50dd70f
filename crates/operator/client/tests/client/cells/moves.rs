//! Moves between cells, paused or abandoned after each step while a revocation is planned and sent.

use std::future::poll_fn;
use std::pin::Pin;
use std::task::Poll;
use std::time::Instant;

use futures::future::join_all;
use qlease_client::MoveScope;
use qlease_registry::RobotStatus::{Active, Departed, Incoming, Revoked, Unenrolled};

use super::*;

/// The status of `a-1` in the cells `a` and `b` after each step of its move.
const STEPS: [[RobotStatus; 2]; 4] = [
    [Active, Unenrolled],
    [Active, Incoming],
    [Departed, Incoming],
    [Departed, Active],
];

impl Cells {
    async fn move_robots(&self, ids: &str, cell: &str) -> ChangeReport {
        let (site, zones) = (format!("site-{cell}"), vec!["dock".into()]);
        let (fleet, selector) = (self.connect(), select_arguments(ids));
        let operation = RobotOperation::Move { site, zones };
        (apply_operation(&fleet, &selector, operation, PlanOptions::default()).await).unwrap()
    }

    fn get_statuses(&self) -> [RobotStatus; 2] {
        [0, 1].map(|index| self.get_status(index, "a-1"))
    }

    /// Runs `transfer` until the cells are at `step`.
    async fn advance_move(
        &self,
        mut transfer: Pin<&mut impl Future<Output = ChangeReport>>,
        step: usize,
    ) {
        poll_fn(|context| match self.get_statuses() == STEPS[step] {
            true => Poll::Ready(()),
            false => (transfer.as_mut().poll(context)).map(|report| panic!("{report:?}")),
        })
        .await;
    }

    async fn resume_moves(&self) -> Vec<ChangeState> {
        let reports = (self.connect().resume_transfers(MoveScope::Own).await)
            .require_all()
            .unwrap();
        reports
            .into_iter()
            .filter_map(|(_, report)| Some(report?.state))
            .collect()
    }
}

#[tokio::test]
async fn no_revocation_is_lost_at_any_step_of_a_move() {
    let mut cases = Vec::new();
    for plan_step in 0..STEPS.len() {
        for send_step in plan_step..STEPS.len() {
            cases.extend([false, true].map(|is_killed| (plan_step, send_step, is_killed)));
        }
    }
    join_all(cases.into_iter().map(async |case| {
        let (plan_step, send_step, is_killed) = case;
        let cells = Cells::start().await;
        let (fleet, selector) = (cells.connect(), select_arguments("a-1"));
        let mut transfer = Box::pin(cells.move_robots("a-1", "b"));
        cells.advance_move(transfer.as_mut(), plan_step).await;
        let plan =
            fleet.plan_verified_change(&selector, &RobotOperation::Revoke, PlanOptions::default());
        let plan = plan.await.unwrap();
        cells.advance_move(transfer.as_mut(), send_step).await;
        let report = fleet
            .sign_change(plan, "test")
            .submit_change(|_, _, _| ())
            .await;
        assert_eq!(
            report.state,
            ChangeState::Acknowledged,
            "{case:?}: {report:?}"
        );
        assert!(!cells.get_statuses().contains(&Active), "{case:?}");
        if is_killed {
            drop(transfer);
            cells.resume_moves().await;
        } else {
            let expected = if send_step == 1 {
                ChangeState::Rejected
            } else {
                ChangeState::Acknowledged
            };
            assert_eq!(transfer.await.state, expected, "{case:?}");
        }
        let expected = match (send_step, is_killed) {
            (0, true) => [Revoked, Unenrolled],
            (1, _) => [Revoked, Departed],
            _ => [Departed, Revoked],
        };
        assert_eq!(cells.get_statuses(), expected, "{case:?}");
        assert_eq!(cells.resend_for_states().await, [], "{case:?}");
        assert_eq!(cells.resume_moves().await, [], "{case:?}");
    }))
    .await;
}

#[tokio::test]
async fn resumed_move_waits_for_the_source_and_its_leases() {
    let cells = Cells::start().await;
    cells
        .advance_move(Box::pin(cells.move_robots("a-1", "b")).as_mut(), 2)
        .await;
    cells.set_silent(0, true);
    let results = cells.connect().resume_transfers(MoveScope::Own).await;
    assert!(results.failures[0].error.lacks_quorum());
    cells.set_silent(0, false);
    let start_time = Instant::now();
    assert_eq!(cells.resume_moves().await, [ChangeState::Acknowledged]);
    assert!(start_time.elapsed() >= qlease_core::Timing::default().get_revocation_bound());
    assert_eq!(cells.get_statuses(), STEPS[3]);
}

#[tokio::test]
async fn resend_finishes_a_move_whose_first_step_commits_after_an_earlier_resend() {
    let cells = Cells::start().await;
    let (fleet, selector) = (cells.connect(), select_arguments("a-1"));
    let (site, zones) = ("site-b".into(), vec!["dock".into()]);
    let operation = RobotOperation::Move { site, zones };
    let plan = fleet.plan_verified_change(&selector, &operation, PlanOptions::default());
    let change = fleet.sign_change(plan.await.unwrap(), "test");
    assert_eq!(cells.resume_moves().await, []);
    for (cell, signed) in change.iter_decisions() {
        cell.submit_decision(signed).await.unwrap();
    }
    assert_eq!(cells.get_statuses(), STEPS[1]);
    assert_eq!(cells.resume_moves().await, [ChangeState::Acknowledged]);
    assert_eq!(cells.get_statuses(), STEPS[3]);
    // The marker is gone, so a further resend needs no cell.
    cells.set_silent(1, true);
    assert_eq!(cells.resume_moves().await, []);
}

#[tokio::test]
async fn resend_takes_no_robot_from_its_cell_for_the_move_of_another_key() {
    let cells = Cells::start().await;
    (cells.advance_move(Box::pin(cells.move_robots("a-1", "b")).as_mut(), 1)).await;
    // Without its marker, the move is that of another key.
    std::fs::remove_dir_all(cells.directory.path()).unwrap();
    let mut transfer = Box::pin(cells.move_robots("a-2", "b"));
    poll_fn(|context| match cells.get_status(1, "a-2") {
        Incoming => Poll::Ready(()),
        _ => (transfer.as_mut().poll(context)).map(|report| panic!("{report:?}")),
    })
    .await;
    drop(transfer);
    for (scope, step) in [
        (MoveScope::Own, 1),
        (MoveScope::Decided, 1),
        (MoveScope::All, 3),
    ] {
        (cells.connect().resume_transfers(scope).await)
            .require_all()
            .unwrap();
        assert_eq!(cells.get_statuses(), STEPS[step], "{scope:?}");
        assert_eq!(cells.get_status(1, "a-2"), Active);
    }
}

#[tokio::test]
async fn robot_keeps_its_key_and_each_revocation_and_can_return() {
    let cells = Cells::start().await;
    let mut digests = Vec::new();
    for _ in 0..2 {
        digests.push(cells.revoke_robots("a-2", false).await.unwrap().decisions[0].digest);
    }
    let report = cells.move_robots("a-1 a-2 b-1 c-1", "b").await;
    assert_eq!(
        (report.state, report.applied_count),
        (ChangeState::Acknowledged, 4)
    );
    let fleet = cells.connect();
    let (robots, _) = fleet
        .list_robots(&select_arguments("a-1 a-2"))
        .await
        .unwrap();
    let robots = Vec::from_iter(
        robots
            .iter()
            .map(|robot| (robot.status, robot.key_hash.unwrap())),
    );
    assert_eq!(
        robots,
        [(Active, hash_key("a-1")), (Revoked, hash_key("a-2"))]
    );
    assert_eq!(fleet.find_duplicates().await.0, []);

    let (mut selector, options) = (select_arguments("a-2"), PlanOptions::default());
    let result = apply_operation(&fleet, &selector, RobotOperation::Reinstate, options).await;
    assert!(matches!(
        result,
        Err(ClientError::Input(InputError::MixedRevocations(_)))
    ));
    for (digest, expected) in digests.into_iter().zip([Revoked, Active]) {
        selector.revoked_by = vec![digest];
        apply_operation(&fleet, &selector, RobotOperation::Reinstate, options)
            .await
            .unwrap();
        assert_eq!(cells.get_status(1, "a-2"), expected);
    }
    assert_eq!(
        cells.move_robots("a-1", "a").await.state,
        ChangeState::Acknowledged
    );
    assert_eq!(cells.get_statuses(), [Active, Departed]);
}

#[tokio::test]
async fn saved_revocation_follows_a_moved_robot_only_after_a_confirmation() {
    let cells = Cells::start().await;
    cells.set_silent(0, true);
    assert!(
        cells
            .revoke_robots("a-1", false)
            .await
            .unwrap()
            .state
            .is_pending()
    );
    cells.set_silent(0, false);
    cells.move_robots("a-1", "b").await;
    assert_eq!(
        cells.resend_for_states().await,
        [ChangeState::NeedsConfirmation]
    );
    assert_eq!(cells.get_statuses(), STEPS[3]);
    let mut change = cells.connect().load_pending_changes().remove(0).unwrap();
    change.confirm_resend();
    let report = change.submit_change(|_, _, _| ()).await;
    assert_eq!(report.state, ChangeState::Acknowledged, "{report:?}");
    assert_eq!(cells.get_statuses(), [Departed, Revoked]);
    assert_eq!(cells.resend_for_states().await, []);
}

#[tokio::test]
async fn revocation_in_only_the_target_is_no_success_during_a_move() {
    let cells = Cells::start().await;
    cells
        .advance_move(Box::pin(cells.move_robots("a-1", "b")).as_mut(), 1)
        .await;
    let fleet = cells
        .connect()
        .choose_cells(&["b".parse().unwrap()])
        .unwrap();
    let (selector, options) = (select_arguments("a-1"), PlanOptions::default());
    let report = apply_operation(&fleet, &selector, RobotOperation::Revoke, options).await;
    assert_eq!(report.unwrap().state, ChangeState::Rejected);
    let report = apply_operation(&fleet, &selector, RobotOperation::Reinstate, options).await;
    assert_eq!(report.unwrap().state, ChangeState::Rejected);
    assert_eq!(cells.get_statuses(), STEPS[1]);
}
