//! A robot accepts no wrong lease, whatever its gateways and its wall clock do. The harness also
//! checks every deadline against the expiry in true time.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use qlease_core::merkle::LEAF_COUNT_MAX;
use qlease_core::radio::{
    DATAGRAM_SIZE_MAX, FragmentSize, GatewayMessage, LeaseUpdate, Query, Selection, Summary,
    encode_fragments, encode_lease_update,
};
use qlease_core::{
    Digest, GrantIndex, MerkleProof, MonotonicTime, RemovalSet, SiteId, SiteVersion, VerifyError,
    WallTime, codec,
};
use qlease_fixtures::{TestCluster, create_grant};
use qlease_robot::{
    ConfigError, ConservativeReason, DatagramError, MotionMode, ObjectError, Robot, RobotConfig,
};

use crate::harness::{CHAIN_LENGTH, Harness};
use crate::site::{ScriptedSite, get_gateway_address, get_true_time};

const HOUR_MS: i64 = 3_600_000;

/// Runs one renewal and returns the gateway's reply.
fn record_reply(harness: &mut Harness) -> Vec<GatewayMessage> {
    let messages = Rc::new(RefCell::new(Vec::new()));
    let recorded = Rc::clone(&messages);
    harness.intercept_replies(move |_, message| {
        recorded.borrow_mut().push(message.clone());
        Some(0)
    });
    assert_eq!(harness.run_renewal().renewals.len(), 1);
    messages.take()
}

/// Runs one renewal, and returns the ID of its request for fragments.
fn run_unanswered_renewal(harness: &mut Harness) -> u32 {
    let mut requests = harness.run_renewal().requests.into_iter();
    requests
        .rfind(|request| request.selection == Selection::All)
        .unwrap()
        .request_id
}

/// Answers the next renewal with `messages` and returns why the robot rejects them.
fn replay_reply(harness: &mut Harness, messages: Vec<GatewayMessage>) -> ObjectError {
    harness.intercept_replies(|_, _| None);
    let request_id = run_unanswered_renewal(harness);
    let get_lease_state = |robot: &Robot| {
        (
            robot.get_motion_mode(MonotonicTime::ZERO),
            robot.export_lease(),
        )
    };
    let (mode, lease) = get_lease_state(&harness.robot);
    let result = messages.into_iter().try_for_each(|mut message| {
        match &mut message {
            GatewayMessage::Fragment(fragment) => fragment.request_id = request_id,
            GatewayMessage::Summary(summary) => summary.request_id = request_id,
            _ => {}
        }
        harness.robot.handle_datagram(
            harness.read_clocks(),
            get_gateway_address(0),
            &codec::encode(&message),
        )
    });
    let expected_mode = match mode {
        MotionMode::Conservative {
            speed_limit_m_s, ..
        } => MotionMode::Conservative {
            speed_limit_m_s,
            reason: ConservativeReason::InvalidReply,
        },
        normal => normal,
    };
    assert_eq!(get_lease_state(&harness.robot), (expected_mode, lease));
    match result {
        Err(DatagramError::Object(error)) => error,
        result => panic!("expected an object error, got {result:?}"),
    }
}

#[test]
fn r4_replayed_certificate_gets_no_second_deadline() {
    for chain_length in [0, CHAIN_LENGTH] {
        let (mut harness, _) = Harness::start(chain_length);
        let reply = record_reply(&mut harness);
        harness.clock_offset_ms = -HOUR_MS;
        assert_eq!(replay_reply(&mut harness, reply), ObjectError::NotNewer);
    }
}

#[test]
fn r4_robot_never_returns_to_an_older_version() {
    let (mut harness, _) = Harness::start(CHAIN_LENGTH);
    harness.site.change_grants(harness.now, [9], []);
    let reply = record_reply(&mut harness);
    harness.site.change_grants(harness.now, [], [9]);
    harness.run_renewal();
    let expected = ObjectError::OlderVersion {
        actual: SiteVersion(2),
        minimum: SiteVersion(3),
    };
    assert_eq!(replay_reply(&mut harness, reply), expected);
}

#[test]
fn r4_lease_of_another_robot_is_rejected() {
    let (mut harness, _) = Harness::start(0);
    harness.site.change_grants(harness.now, [9], []);
    let reply = record_reply(&mut harness);
    let mut other = Harness::new(0, |config| config.robot_id = create_grant(99).robot);
    other.run_for(1000);
    other.run_renewal();
    other.run_for(1000);
    assert_eq!(
        replay_reply(&mut other, reply),
        ObjectError::WrongRobot(create_grant(0).robot)
    );
}

#[test]
fn r4_four_chain_values_or_a_false_one_extend_nothing() {
    let (mut harness, _) = Harness::start(CHAIN_LENGTH);
    harness.intercept_replies(|index, message| {
        if let GatewayMessage::Summary(summary) = message {
            match index {
                0 => summary.links.truncate(4),
                _ => summary.links[0].1.index += 1,
            }
        }
        Some(0)
    });
    let trace = harness.run_for(4000);
    assert_eq!(trace.renewals, []);
    assert!(trace.errors.contains(&ObjectError::NotNewer.into()));
    let is_invalid_preimage = |error| {
        matches!(
            error,
            DatagramError::Object(ObjectError::Verify(VerifyError::InvalidPreimage { .. }))
        )
    };
    assert!(trace.errors.into_iter().any(is_invalid_preimage));
    assert_eq!(
        harness.get_conservative_reason(),
        Some(ConservativeReason::InvalidReply)
    );
}

#[test]
fn r4_suspend_ends_the_lease() {
    let (mut harness, _) = Harness::start(CHAIN_LENGTH);
    harness.now += Duration::from_secs(86_400);
    assert_eq!(
        harness.get_conservative_reason(),
        Some(ConservativeReason::RenewalLate)
    );
    let trace = harness.run_for(2000);
    assert!(
        (1..500).contains(&trace.conservative_ms),
        "{} ms",
        trace.conservative_ms
    );
    assert!(trace.other_events.len() < 40);
}

#[test]
fn r7_wall_clock_an_hour_behind_costs_no_safety() {
    for (boot_offset_ms, later_offset_ms) in [(-HOUR_MS, -HOUR_MS), (0, -HOUR_MS)] {
        let mut harness = Harness::new(CHAIN_LENGTH, |_| {});
        harness.clock_offset_ms = boot_offset_ms;
        harness.run_for(1000);
        harness.clock_offset_ms = later_offset_ms;
        assert_eq!(harness.run_for(5000).conservative_ms, 0);

        // Both gateways now serve ever newer certificates, each of which has expired.
        harness.site.feed_delays = [Duration::from_secs(3); 2];
        harness.run_for(3000);
        assert_eq!(harness.run_for(6000).conservative_ms, 6000);
    }
}

#[test]
fn r7_wall_clock_an_hour_ahead_costs_speed_but_no_extra_traffic() {
    let (mut harness, _) = Harness::start(0);
    harness.clock_offset_ms = HOUR_MS;
    harness.run_for(8000);
    let trace = harness.run_for(10_000);
    assert_eq!((trace.conservative_ms, trace.requests.len()), (10_000, 5));
    assert_eq!(
        harness.get_conservative_reason(),
        Some(ConservativeReason::ExpiredOnArrival)
    );

    harness.clock_offset_ms = 0;
    assert_eq!(harness.run_renewal().renewals.len(), 1);
}

#[test]
fn r7_bound_is_measured_again_after_both_clocks_lose_time() {
    let (mut harness, _) = Harness::start(CHAIN_LENGTH);
    (harness.monotonic_lag, harness.clock_offset_ms) = (Duration::from_secs(10), -10_000);
    harness.now += harness.monotonic_lag;
    let trace = harness.run_for(5000);
    assert!(trace.renewals.len() >= 2);
    assert!(
        (1..200).contains(&trace.conservative_ms),
        "{} ms",
        trace.conservative_ms
    );
}

#[test]
fn r4_slew_does_not_extend_the_current_lease() {
    let mut harness = Harness::new(0, |_| {});
    harness.clock_offset_ms = -HOUR_MS;
    harness.robot.handle_clock_slew(0);
    harness.run_for(3000);
    let expiry = harness.run_renewal().renewals.last().unwrap().expiry;
    harness.intercept_replies(|_, _| None);
    assert_eq!(harness.get_conservative_reason(), None);
    // The clock loses 10%, the limit of Linux.
    while get_true_time(harness.now) < expiry {
        harness.monotonic_lag += Duration::from_micros(100);
        let offset_us = -(harness.monotonic_lag.as_micros() as i64);
        harness.robot.handle_clock_slew(offset_us);
        harness.run_for(1);
    }
    assert!(harness.get_conservative_reason().is_some());
}

#[test]
fn r7_no_lease_is_requested_before_quorum_time_verifies() {
    let mut harness = Harness::new(0, |config| {
        config.trust_bundle = Arc::new(TestCluster::new(2).bundle)
    });
    let trace = harness.run_for(4000);
    assert!(
        trace
            .requests
            .iter()
            .all(|request| matches!(request.query, Query::Time { .. }))
    );
    assert_eq!(
        harness.get_conservative_reason(),
        Some(ConservativeReason::InvalidReply)
    );
}

#[test]
fn r7_quorum_time_is_refreshed_with_new_nonces() {
    let mut harness = Harness::new(CHAIN_LENGTH, |config| {
        config.settings.quorum_time_interval_s = 5
    });
    harness.run_for(1000);
    let trace = harness.run_for(20_000);
    let mut queries: Vec<_> = trace
        .requests
        .into_iter()
        .map(|request| request.query)
        .collect();
    queries.retain(|query| matches!(query, Query::Time { .. }));
    queries.dedup();
    assert!((4..=6).contains(&queries.len()), "{queries:?}");
    assert_eq!(trace.conservative_ms, 0);
}

#[test]
fn r10_gateway_cannot_hide_a_removal_in_an_earlier_header() {
    let [(mut recorder, _), (mut harness, _)] = [Harness::start(0), Harness::start(0)];
    recorder.site.change_grants(recorder.now, [], [5]);
    recorder.site.change_grants(recorder.now, [9], []);
    let mut reply = record_reply(&mut recorder);
    let payloads = reply.iter_mut().filter_map(|message| match message {
        GatewayMessage::Fragment(fragment) => Some(&mut fragment.payload),
        GatewayMessage::Summary(summary) => Some(&mut summary.last_fragment),
        _ => None,
    });
    let payloads: Vec<_> = payloads.collect();
    let object: Vec<_> = payloads
        .iter()
        .flat_map(|payload| payload.iter().copied())
        .collect();
    let mut update: LeaseUpdate = codec::decode(&object, object.len()).unwrap();
    update.site_change.as_mut().unwrap().headers[0].removals = RemovalSet::default();
    for (payload, forged) in payloads
        .into_iter()
        .zip(codec::encode(&update).chunks(FragmentSize::Large.get_payload_size()))
    {
        *payload = forged.to_vec();
    }
    let error = replay_reply(&mut harness, reply);
    assert!(
        matches!(error, ObjectError::Verify(VerifyError::InvalidSignature(_))),
        "{error}"
    );
}

#[test]
fn r11_certificate_of_a_closed_epoch_is_rejected() {
    // The same keys, which never close their epoch, sign a certificate that is still valid later.
    let (mut lagging, _) = Harness::start(0);
    lagging.run_renewal();
    let reply = record_reply(&mut lagging);

    let (mut harness, _) = Harness::start(0);
    harness.site.advance_epoch(harness.now);
    harness.run_renewal();
    let error = replay_reply(&mut harness, reply);
    assert!(
        matches!(error, ObjectError::Verify(VerifyError::InvalidSignature(_))),
        "{error}"
    );
}

#[test]
fn largest_removal_set_takes_memory_in_proportion_to_its_encoding() {
    let (mut harness, _) = Harness::start(0);
    let removals = (0..LEAF_COUNT_MAX).map(GrantIndex).collect();
    let headers = [harness
        .site
        .get_header()
        .create_successor(Digest::ZERO, removals)];
    let (mut object, mut datagrams) = (Vec::new(), Vec::new());
    encode_lease_update(
        [],
        Some((headers.iter(), &create_grant(0), &MerkleProof::default())),
        None,
        &mut object,
    );
    harness.intercept_replies(|_, _| None);
    let request_id = run_unanswered_renewal(&mut harness);
    let fragment_count = encode_fragments(
        request_id,
        (Selection::All, Default::default()),
        1,
        &object,
        &mut datagrams,
    )
    .unwrap();
    let summary = Summary {
        request_id,
        object_id: 1,
        fragment_count,
        expiry: WallTime::ZERO,
        links: vec![],
        last_fragment: vec![],
        is_selected: true,
    };
    let summary = codec::encode(&GatewayMessage::Summary(summary));

    let allocations = allocation_counter::measure(|| {
        let result = datagrams
            .chunks(DATAGRAM_SIZE_MAX)
            .chain([summary.as_slice()])
            .try_for_each(|datagram| {
                harness.robot.handle_datagram(
                    harness.read_clocks(),
                    get_gateway_address(0),
                    datagram,
                )
            });
        assert!(matches!(
            result,
            Err(DatagramError::Object(ObjectError::Verify(_)))
        ));
    });
    assert!(
        allocations.bytes_max < 3 * object.len() as u64,
        "{allocations:?}"
    );
}

#[test]
fn misconfigured_robot_reports_the_cause() {
    let mut harness = Harness::new(0, |config| config.robot_id = create_grant(1).robot);
    assert_eq!(harness.run_for(2000).renewals, []);
    assert_eq!(
        harness.get_conservative_reason(),
        Some(ConservativeReason::KeyMismatch)
    );

    let mut harness = Harness::new(0, |config| config.site = SiteId::from_name("south"));
    harness.run_for(2000);
    assert_eq!(
        harness.get_conservative_reason(),
        Some(ConservativeReason::UnknownSite)
    );
}

#[test]
fn invalid_configuration_is_refused() {
    let config = ScriptedSite::new(1, 0).create_robot_config(0);
    let validate_edited = |edit_config: fn(&mut RobotConfig)| {
        let mut config = config.clone();
        edit_config(&mut config);
        config.validate().unwrap_err()
    };
    assert_eq!(
        validate_edited(|config| config.gateways.clear()),
        ConfigError::GatewayCount(0)
    );
    assert_eq!(
        validate_edited(|config| config.settings.conservative_speed_m_s = 0.0),
        ConfigError::ConservativeSpeed(0.0)
    );
    assert_eq!(
        validate_edited(|config| config.settings.quorum_time_interval_s = 0),
        ConfigError::QuorumTimeInterval(0)
    );
}

#[test]
fn malformed_and_unsolicited_datagrams_change_nothing() {
    let (mut harness, _) = Harness::start(CHAIN_LENGTH);
    for datagram in [&[][..], &[1], &[2, 0x40], &[1, 0x40, 0], &[1; 2000]] {
        assert!(
            harness
                .robot
                .handle_datagram(harness.read_clocks(), get_gateway_address(9), datagram)
                .is_err()
        );
    }
    let trace = harness.run_for(1000);
    assert_eq!((trace.requests.len(), trace.conservative_ms), (0, 0));
}
