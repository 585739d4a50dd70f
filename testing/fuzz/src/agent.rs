//! Property: no line on the agent's socket makes the agent or its clients panic, and no scan matches
//! a peer that is far from all its detections.

use qlease_agent::protocol::{Request, Response};
use qlease_core::MonotonicTime;
use qlease_core::pose::{MapTag, PeerPose, Pose, PoseValues};
use qlease_detection::{DetectionSettings, Matcher, Scan};

const PEER_POSITION_M: [f64; 2] = [14.5, 4.6];
const POSE_TIME: MonotonicTime = MonotonicTime::from_millis(8000);

/// The lines of an input share one matcher, as the requests of one connection do.
pub(crate) fn check_lines(input: &[u8]) -> bool {
    let (mut matcher, mut is_well_formed) = (Matcher::default(), false);
    for line in input.split(|byte| *byte == b'\n') {
        is_well_formed |= serde_json::from_slice::<Response>(line).is_ok();
        if let Ok(request) = serde_json::from_slice(line) {
            count_matches(&mut matcher, &request);
            is_well_formed = true;
        }
    }
    is_well_formed
}

pub(crate) fn create_samples() -> Vec<Vec<u8>> {
    let scans = [8000, 8100, 8200].map(|time_ms| {
        format!(
            r#"{{"method":"check_detections","time_us":{time_ms}000,"zone":"dock","pose":{{"map":"floor-1","x":12.1,"y":3.4,"yaw":0,"vx":0,"vy":0,"sigma_m":0.03}},"detections":[{{"x":2.4,"y":1.2,"sigma_m":0.04}},{{"x":-3,"y":0,"sigma_m":0.1,"class":"person"}}]}}"#
        )
    });
    let request = serde_json::from_str(&scans[0]).expect("the sample is a request");
    assert_eq!(count_matches(&mut Matcher::default(), &request), 1);
    let samples = [
        &scans.join("\n"),
        r#"{"method":"check_surroundings","zone":"dock","neighbours":["a",null],"approaching":["b"]}"#,
        r#"{"method":"begin_contact","robot_id":"a","address":"127.0.0.1:1"}"#,
        r#"{"method":"answer_holder_challenge","message":"00ff"}"#,
        r#"{"type":"detections","speed_limit_m_s":0.3,"valid_until_us":8300000,"matches":[{"robot_id":"a","reason":"unmatched"}]}"#,
        r#"{"type":"verdict","trusted":true,"valid_until_us":1,"reason":null,"proxied":true}"#,
    ];
    samples.map(|sample| sample.into()).into()
}

fn count_matches(matcher: &mut Matcher, request: &Request) -> usize {
    let settings = DetectionSettings::default();
    let Request::CheckDetections {
        time_us,
        pose,
        detections,
        ..
    } = request
    else {
        return 0;
    };
    let Ok(scan) = Scan::new(*time_us, pose, detections, &settings) else {
        return 0;
    };
    let mut match_count = 0;
    let peers = [((), create_peer_pose())].into_iter();
    matcher.match_scan(&scan, settings.separation_m, peers, |(), index| {
        let [x, y] = scan.locate_detection(&detections[index]);
        let distance_m = (x - PEER_POSITION_M[0]).hypot(y - PEER_POSITION_M[1]);
        // The peer stood still at POSE_TIME, and may have accelerated since.
        let age_s = time_us.0.abs_diff(POSE_TIME.0) as f64 / 1e6;
        let travel_m = settings.acceleration_max_m_s2 * age_s * age_s / 2.0;
        assert!(
            distance_m <= settings.separation_m + travel_m,
            "detection {index} matches a peer that was {distance_m} m away {age_s} s earlier"
        );
        match_count += 1;
    });
    match_count
}

fn create_peer_pose() -> PeerPose {
    let settings = DetectionSettings::default();
    let values = PoseValues {
        map: MapTag::compute("floor-1"),
        position_m: PEER_POSITION_M,
        velocity_m_s: [0.0; 2],
        position_sigma_m: 0.03,
        velocity_sigma_m_s: 0.02,
        acceleration_max_m_s2: settings.acceleration_max_m_s2,
        neighbour_radius_m: settings.neighbour_radius_m,
    };
    PeerPose {
        pose: Pose::encode(&values).expect("each value is within its range"),
        earliest_time: POSE_TIME,
        latest_time: POSE_TIME,
    }
}
