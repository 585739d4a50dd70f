//! The gateways' addresses change while the robot runs.

use qlease_robot::{ConfigError, ConservativeReason};

use crate::harness::{CHAIN_LENGTH, Harness};
use crate::site::get_gateway_address;

fn set_gateways(harness: &mut Harness, indexes: &[usize]) -> Result<(), ConfigError> {
    let addresses = Vec::from_iter(indexes.iter().copied().map(get_gateway_address));
    harness.robot.set_gateways(harness.now, &addresses)
}

#[test]
fn address_that_changes_during_a_delayed_renewal_causes_no_slowdown() {
    let (mut harness, _) = Harness::start(CHAIN_LENGTH);
    set_gateways(&mut harness, &[0]).unwrap();
    harness.run_renewal();
    assert!(!harness.robot.is_renewal_delayed(harness.now));
    harness.intercept_replies(|index, _| (index == 1).then_some(0));
    assert_eq!(harness.run_renewal().renewals, []);
    harness.run_for(2);
    assert!(harness.robot.is_renewal_delayed(harness.now));
    set_gateways(&mut harness, &[1]).unwrap();
    let trace = harness.run_for(5000);
    assert_eq!(
        (trace.conservative_ms, trace.renewals[0].gateway),
        (0, get_gateway_address(1))
    );
}

#[test]
fn download_continues_while_the_index_of_its_gateway_changes() {
    let (mut harness, _) = Harness::start(0);
    harness.intercept_replies(|index, _| (index == 1).then_some(10));
    for indexes in [&[0, 1][..], &[1], &[1, 0]].iter().cycle().take(6000) {
        set_gateways(&mut harness, indexes).unwrap();
        assert_eq!(harness.run_for(1).conservative_ms, 0);
    }
}

#[test]
fn robot_without_gateways_reports_them_unreachable_and_recovers() {
    let (mut harness, _) = Harness::start(CHAIN_LENGTH);
    assert_eq!(
        set_gateways(&mut harness, &[0; 9]),
        Err(ConfigError::GatewayCount(9))
    );
    set_gateways(&mut harness, &[]).unwrap();
    harness.run_for(15_000);
    assert_eq!(
        harness.get_conservative_reason(),
        Some(ConservativeReason::GatewayUnreachable)
    );
    set_gateways(&mut harness, &[1]).unwrap();
    harness.run_for(100);
    assert_eq!(harness.get_conservative_reason(), None);
}
