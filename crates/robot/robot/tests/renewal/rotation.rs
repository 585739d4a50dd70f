//! Key rotations with a preview, and on a slow radio (R11).

use std::sync::Arc;

use qlease_core::Epoch;
use qlease_core::epoch_preview::{EpochPreview, SealedClosing};
use qlease_core::radio::{GatewayMessage, Query, Refusal, RefusalReason};
use qlease_fixtures::TestCluster;

use crate::harness::{CHAIN_LENGTH, Harness};

/// The large fragments of an ML-DSA certificate, and of an epoch change.
const CERTIFICATE_COUNT: usize = 8;
const CHANGE_COUNT: usize = 22;

/// Rotates the keys after `edit_preview`, and returns the fragments that the robot needed.
fn count_fragments(edit_preview: impl FnOnce(&mut EpochPreview)) -> usize {
    let (mut harness, _) = Harness::start(CHAIN_LENGTH);
    let change = harness.site.cluster.clone().advance_epoch();
    let mut preview = EpochPreview {
        next_bundle: change.next_bundle,
        closings: change.closings.iter().map(SealedClosing::new).collect(),
    };
    edit_preview(&mut preview);
    harness.robot.set_epoch_preview(Arc::new(preview));
    harness.site.advance_epoch(harness.now);
    let trace = harness.run_renewal();
    assert_eq!(
        (trace.conservative_ms, trace.renewals[0].epoch),
        (0, Epoch(1))
    );
    assert_eq!(
        **harness.robot.get_trust_bundle(),
        harness.site.cluster.bundle
    );
    trace.fragment_count
}

#[test]
fn preview_reduces_the_change_to_one_summary() {
    assert_eq!(count_fragments(|_| {}), CERTIFICATE_COUNT);
}

#[test]
fn robot_downloads_only_the_closings_that_two_replicas_have_falsified() {
    let false_closings = TestCluster::new(9).advance_epoch().closings;
    let fragment_count = count_fragments(|preview| {
        preview.closings[0] = SealedClosing::new(&false_closings[0]);
        preview.closings.pop();
    });
    assert_eq!(fragment_count, 4 + CERTIFICATE_COUNT);
}

#[test]
fn r11_preview_of_another_bundle_is_not_adopted() {
    let fragment_count = count_fragments(|preview| preview.next_bundle.replicas.swap(0, 1));
    assert_eq!(fragment_count, CERTIFICATE_COUNT);
}

#[test]
fn replacement_needs_only_the_closings_and_the_new_key() {
    let other = TestCluster::new(9).advance_epoch();
    let fragment_count = count_fragments(|preview| {
        preview.next_bundle.replicas[3] = other.next_bundle.replicas[3].clone();
        preview.closings = other.closings.iter().map(SealedClosing::new).collect();
    });
    assert_eq!(fragment_count, 9 + CERTIFICATE_COUNT);
}

#[test]
fn slow_download_of_a_change_keeps_its_fragments() {
    let (mut harness, _) = Harness::start(CHAIN_LENGTH);
    harness.site.advance_epoch(harness.now);
    // Only one fragment of the change in 60 passes, so that its download takes seconds.
    let mut fragment_indexes = 0..;
    harness.intercept_replies(move |_, message| match message {
        GatewayMessage::Fragment(fragment) if usize::from(fragment.count) >= CHANGE_COUNT => {
            (fragment_indexes.next()? % 60 == 0).then_some(0)
        }
        _ => Some(0),
    });
    let trace = harness.run_for(50_000);
    assert!(
        trace.conservative_ms > 0
            && trace
                .requests
                .iter()
                .any(|request| request.query == Query::EpochChange)
    );
    assert_eq!(
        trace.renewals.last().map(|renewal| renewal.epoch),
        Some(Epoch(1))
    );
}

#[test]
fn gateway_that_has_refused_an_epoch_change_is_asked_again_while_the_other_withholds() {
    let (mut harness, primary) = Harness::start(CHAIN_LENGTH);
    harness.site.advance_epoch(harness.now);
    let mut refused_id = None;
    harness.intercept_replies(move |gateway, message| {
        let request_id = message.get_request_id();
        match message {
            GatewayMessage::Fragment(fragment) if gateway == primary && fragment.index == 0 => {
                return None;
            }
            GatewayMessage::Fragment(_) | GatewayMessage::Summary(_)
                if gateway != primary && *refused_id.get_or_insert(request_id) == request_id =>
            {
                let reason = RefusalReason::NoGrant;
                *message = GatewayMessage::Refusal(Refusal { request_id, reason });
            }
            _ => {}
        }
        Some(0)
    });
    harness.run_for(6000);
    assert_eq!(harness.robot.get_trust_bundle().epoch, Epoch(1));
}
