//! The radio model reproduces its configured values.

use qlease_netem::{Radio, RadioConfig, StationId, Transmission};

const FRAME_COUNT: u64 = 400_000;

fn create_radio(config: RadioConfig) -> (Radio<u64>, [StationId; 2]) {
    let mut radio = Radio::new(1);
    let access_point = radio.add_access_point(config);
    let stations = [(); 2].map(|()| radio.add_station(access_point));
    (radio, stations)
}

/// Sends one frame per millisecond. Returns each result and the sorted delivery delays.
fn transmit_frames(config: RadioConfig) -> (Vec<Transmission>, Vec<u64>) {
    let (mut radio, [station, _]) = create_radio(config);
    let results = (0..FRAME_COUNT)
        .map(|index| radio.transmit(index * 1000, station, 0, index * 1000))
        .collect();
    let mut delays_us = Vec::new();
    while let Some(arrival_us) = radio.poll_timeout() {
        delays_us.push(arrival_us - radio.poll_frame(arrival_us).unwrap());
    }
    delays_us.sort_unstable();
    (results, delays_us)
}

/// Returns the percentage of `kind` in `results`, and the mean length of its runs.
fn measure_runs(results: &[Transmission], kind: Transmission) -> (f64, f64) {
    let lengths: Vec<_> = results
        .chunk_by(|a, b| a == b)
        .filter(|run| run[0] == kind)
        .map(<[_]>::len)
        .collect();
    let total = lengths.iter().sum::<usize>() as f64;
    (
        100.0 * total / results.len() as f64,
        total / lengths.len() as f64,
    )
}

#[track_caller]
fn assert_within_ten_percent(actual: f64, expected: f64) {
    assert!(
        (actual / expected - 1.0).abs() < 0.1,
        "expected {expected}, got {actual}"
    );
}

#[test]
fn warehouse_has_the_specified_delay_loss_and_roaming() {
    let (results, delays_us) = transmit_frames(RadioConfig::WAREHOUSE);
    assert_within_ten_percent(delays_us[delays_us.len() / 2] as f64, 3000.0);
    assert_within_ten_percent(delays_us[delays_us.len() * 99 / 100] as f64, 18_000.0);
    assert_within_ten_percent(measure_runs(&results, Transmission::Lost).0, 0.5);
    let (roaming_percent, gap_ms) = measure_runs(&results, Transmission::Roaming);
    assert_within_ten_percent(roaming_percent, 0.25);
    assert_within_ten_percent(gap_ms, 50.0);
}

#[test]
fn stations_share_airtime_and_a_bounded_queue() {
    let (mut radio, stations) = create_radio(RadioConfig {
        capacity_mbit_s: 50.0,
        frame_overhead_us: 100.0,
        ..RadioConfig::IDEAL
    });
    // 1,250 IP bytes take 200 us plus 100 us of overhead, so 834 frames start within 250 ms.
    let results: Vec<_> = (0..1000)
        .map(|index| radio.transmit(0, stations[index % 2], 1222, index as u64))
        .collect();
    assert_eq!(
        results
            .iter()
            .position(|result| *result == Transmission::QueueFull),
        Some(834)
    );
    assert_eq!(
        [299, 300, 599, 600].map(|now_us| radio.poll_frame(now_us)),
        [None, Some(0), None, Some(1)]
    );
    assert_eq!(radio.get_queue_drop_count(), 1000 - 834);

    let other_access_point = radio.add_access_point(RadioConfig::IDEAL);
    let other_station = radio.add_station(other_access_point);
    assert_eq!(
        radio.transmit(0, other_station, 1222, 0),
        Transmission::Scheduled
    );
}

#[test]
fn burst_loss_keeps_the_long_run_rate() {
    let (results, _) = transmit_frames(RadioConfig {
        loss_percent: 4.0,
        loss_burst_frames: 8.0,
        ..RadioConfig::IDEAL
    });
    let (loss_percent, burst_length) = measure_runs(&results, Transmission::Lost);
    assert_within_ten_percent(loss_percent, 4.0);
    assert_within_ten_percent(burst_length, 8.0);
}

#[test]
fn frames_are_duplicated_and_reordered_at_their_rates() {
    let (_, delays_us) = transmit_frames(RadioConfig {
        duplicate_percent: 2.0,
        reorder_percent: 5.0,
        ..RadioConfig::IDEAL
    });
    assert_within_ten_percent(
        (delays_us.len() as u64 - FRAME_COUNT) as f64,
        FRAME_COUNT as f64 * 0.02,
    );
    let held_count = delays_us
        .iter()
        .filter(|delay_us| **delay_us == 10_000)
        .count();
    assert_within_ten_percent(held_count as f64, delays_us.len() as f64 * 0.05);
}

#[test]
fn capacity_limit_lengthens_frames_only_during_its_period() {
    let mut radio = Radio::new(1);
    let config = RadioConfig {
        frame_overhead_us: 100.0,
        ..RadioConfig::IDEAL
    };
    let [limited, other] = [(); 2].map(|()| radio.add_access_point(config));
    let station = radio.add_station(other);
    radio.limit_capacity(limited, 1000..3000, 0.25);
    let totals_us = [
        (0, limited),
        (1000, limited),
        (2000, other),
        (3000, limited),
    ]
    .map(|(now_us, access_point)| {
        radio.move_station(station, access_point);
        radio.transmit(now_us, station, 0, ());
        radio.get_used_airtime_us()
    });
    assert_eq!(totals_us, [100, 500, 600, 700]);
}

#[test]
fn multicast_frame_is_slow_late_and_missed_independently() {
    let mut radio = Radio::new(1);
    let access_point = radio.add_access_point(RadioConfig::WAREHOUSE);
    let receivers = Vec::from_iter((0..10_000).map(|_| (radio.add_station(access_point), ())));
    radio.transmit_multicast(1, access_point, 722, receivers);
    // 750 bytes at 6 Mbit/s, and the frame's overhead.
    assert_eq!(radio.get_used_airtime_us(), 1100);
    assert!(radio.poll_timeout() >= Some(102_400 + 1100));
    let received_count = std::iter::from_fn(|| radio.poll_frame(u64::MAX)).count();
    assert!(
        (8800..9050).contains(&received_count),
        "received_count is {received_count}"
    );
}
