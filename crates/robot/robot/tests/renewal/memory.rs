//! The renewal protocol's share of the robot's 256 KiB. The peer tests check the other 192 KiB.

use qlease_core::radio::GatewayMessage;

use crate::harness::Harness;

#[test]
fn trust_bundle_certificate_and_download_fit_64_kib() {
    let (mut harness, _) = Harness::start(0);
    harness.intercept_replies(|_, message| match message {
        GatewayMessage::Fragment(fragment) if fragment.index == 0 => None,
        _ => Some(0),
    });
    let trace = harness.run_for(2500);
    assert!(trace.renewals.is_empty() && trace.fragment_count > 0);
    let robot = Box::new({ harness }.robot);
    let size = -allocation_counter::measure(|| drop(robot)).bytes_current;
    println!("robot with incomplete downloads: {size} bytes");
    assert!(size <= 64 * 1024);
}
