//! Runs every fuzz target on seeded mutations of its samples.

use qlease_fixtures::mutate_bytes;
use qlease_fuzz::find_target;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

fn check_mutations(target_name: &str, mutation_count: u64) {
    let target = find_target(target_name).unwrap();
    let samples = (target.create_samples)();
    for (index, sample) in samples.iter().enumerate() {
        assert!((target.check_input)(sample), "sample {index} is malformed");
    }
    let mut well_formed_count = 0;
    for (seed, sample) in (0..mutation_count).zip(samples.iter().cycle()) {
        let input = mutate_bytes(sample, &mut ChaCha8Rng::seed_from_u64(seed));
        let result = std::panic::catch_unwind(|| (target.check_input)(&input));
        well_formed_count +=
            u64::from(result.unwrap_or_else(|_| panic!("mutation seed {seed} failed")));
    }
    assert!(
        well_formed_count > mutation_count / 20,
        "only {well_formed_count} mutations were well formed"
    );
}

#[test]
fn datagram_encodings_are_canonical() {
    check_mutations("datagrams", 20_000);
}

#[test]
fn frame_encodings_are_canonical() {
    check_mutations("frames", 20_000);
}

#[test]
fn compact_proposal_expands_only_to_its_block() {
    check_mutations("proposal", 5000);
}

#[test]
fn no_message_of_a_vehicle_stops_the_proxy() {
    check_mutations("vehicle", 20_000);
}

#[test]
fn text_parsers_do_not_panic() {
    check_mutations("text", 2000);
}

#[test]
fn damaged_segment_is_refused_or_usable() {
    check_mutations("segment", 200);
}

#[test]
fn damaged_vote_log_is_refused_or_usable() {
    check_mutations("vote-log", 40);
}

#[test]
fn altered_archive_is_refused_or_equivalent() {
    check_mutations("archive", 2000);
}

#[test]
fn restored_registry_writes_the_same_records() {
    check_mutations("registry", 500);
}

#[test]
fn no_message_stops_a_replica() {
    check_mutations("replica", 200);
}

#[test]
fn no_message_stops_a_gateway() {
    check_mutations("gateway", 500);
}

#[test]
fn no_message_stops_a_robot() {
    check_mutations("robot", 1000);
}

#[test]
fn console_answers_every_request_and_serves_only_the_proxy() {
    check_mutations("console", 1000);
}

#[test]
fn no_message_stops_a_transfer() {
    check_mutations("transfer", 12);
}

#[test]
fn altered_join_token_request_or_directory_is_refused() {
    check_mutations("join", 5000);
}

#[test]
fn flow_control_delivers_correct_responses_and_never_spins() {
    check_mutations("flow-control", 1000);
}

#[test]
fn no_topic_or_heartbeat_misleads_the_proxy() {
    check_mutations("proxy", 5000);
}

#[test]
fn no_scan_matches_a_distant_peer() {
    check_mutations("agent", 5000);
}

#[test]
fn door_admits_no_key_without_a_grant() {
    check_mutations("holder", 500);
}

#[test]
fn each_vertex_of_a_map_touches_its_zone() {
    check_mutations("site-map", 5000);
}

#[test]
fn sealed_contact_log_gives_the_same_answer() {
    check_mutations("contacts", 300);
}
