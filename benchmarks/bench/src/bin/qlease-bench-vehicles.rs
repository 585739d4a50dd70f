//! The load of `benchmarks/proxy.py`: vehicles that publish VDA 5050, and robots that watch them pass.
//!
//! Each lane is 200 m long, with 100 vehicles at 1.5 m/s and 50 standing robots beside it. So a vehicle has
//! about four peers, and meets a new one every 2.7 s. The robots run the product's core and matcher.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use clap::Parser;
use qlease_agent::protocol::NeighbourReason;
use qlease_agent::{Detection, DetectionSettings, OwnPose, match_detections, open_socket};
use qlease_clock::{read_clocks, read_monotonic_time};
use qlease_core::radio::DATAGRAM_SIZE_MAX;
use qlease_core::{Digest, MonotonicTime, RobotId, SiteId, ZoneId};
use qlease_detection::{Matcher, Scan};
use qlease_robot::{Robot, RobotConfig, RobotKey, Verdict};
use qlease_vehicle::format_timestamp;
use rumqttc::{AsyncClient, Event, MqttOptions, Packet, QoS};
use serde_json::{Value, json};
use tokio::time::{Instant, interval, interval_at, sleep};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const LANE_LENGTH_M: f64 = 200.0;
const LANE_PITCH_M: f64 = 30.0;
const VEHICLES_PER_LANE: u32 = 100;
const ROBOTS_PER_LANE: u32 = 50;
const SPEED_M_S: f64 = 1.5;
/// A vehicle jumps from the end of its lane to the start, so robots check nothing this near to either.
const LANE_END_M: f64 = 12.0;
const SENSOR_RANGE_M: f64 = 4.0;
const SCAN_INTERVAL: Duration = Duration::from_millis(100);
const POSITION_INTERVAL: Duration = Duration::from_millis(200);

/// The detections so far, and the untrusted ones among them.
static COUNTS: [AtomicU64; 2] = [const { AtomicU64::new(0) }; 2];

#[derive(Parser)]
struct Arguments {
    /// The number of lanes
    lane_count: u32,
    /// Without it, print the robots' inventory and exit
    #[arg(long)]
    trust_bundle_file: Option<PathBuf>,
    #[arg(long = "gateway")]
    gateways: Vec<SocketAddr>,
}

fn derive_robot(index: u32) -> (RobotId, RobotKey) {
    let robot_id = RobotId::new(&format!("amr-{index}")).expect("the characters are valid");
    let seed = Digest::compute("benchmark robot", &index);
    (robot_id, RobotKey::from_seed(&seed.0))
}

fn compute_x(vehicle: u32, time: MonotonicTime) -> f64 {
    let start_m = f64::from(vehicle) * LANE_LENGTH_M / f64::from(VEHICLES_PER_LANE);
    (start_m + SPEED_M_S * time.as_micros() as f64 / 1e6) % LANE_LENGTH_M
}

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    let arguments = Arguments::parse();
    let robot_indexes = 0..arguments.lane_count * ROBOTS_PER_LANE;
    let Some(path) = &arguments.trust_bundle_file else {
        println!("id,site,zones,key_hash");
        for (robot_id, key) in robot_indexes.map(derive_robot) {
            println!("{robot_id},north,dock,{}", key.get_key_hash());
        }
        return Ok(());
    };
    qlease_net::raise_file_limit();
    let trust_bundle = Arc::new(qlease_config::read_trust_bundle(path)?);
    for index in robot_indexes {
        let (robot_id, key) = derive_robot(index);
        let config = RobotConfig {
            robot_id,
            site: SiteId::from_name("north"),
            trust_bundle: trust_bundle.clone(),
            gateways: arguments.gateways.clone(),
            settings: Default::default(),
        };
        let seed = Digest::compute("benchmark boot", &(index, read_clocks().wall));
        tokio::spawn(run_robot(
            index,
            Robot::new(config, key, seed.0, read_clocks())?,
        ));
    }
    for lane in 0..arguments.lane_count {
        tokio::spawn(run_lane(lane));
    }
    let mut ticks = interval(SCAN_INTERVAL);
    loop {
        ticks.tick().await;
        let [detections, untrusted] = [0, 1].map(|index| COUNTS[index].swap(0, Ordering::Relaxed));
        let time_us = read_monotonic_time();
        println!(
            "{}",
            json!({ "time_us": time_us, "detections": detections, "untrusted": untrusted })
        );
    }
}

async fn run_robot(index: u32, mut robot: Robot) {
    let socket = open_socket(([0; 4], 0).into())
        .await
        .expect("a port is free");
    let (mut matcher, mut buffer) = (Matcher::default(), [0; DATAGRAM_SIZE_MAX]);
    let mut scans = interval_at(Instant::now() + SCAN_INTERVAL * index / 997, SCAN_INTERVAL);
    loop {
        robot.handle_timeout(read_clocks());
        while robot.poll_event().is_some() {}
        while let Some(transmit) = robot.poll_transmit() {
            socket
                .try_send_to(&transmit.payload, transmit.destination)
                .ok();
        }
        tokio::select! {
            Ok((size, source)) = socket.recv_from(&mut buffer) => {
                robot.handle_datagram(read_clocks(), source, &buffer[..size]).ok();
            }
            _ = scans.tick() => check_scan(index, &mut robot, &mut matcher),
            () = sleep(robot.poll_timeout().saturating_duration_since(read_monotonic_time())) => {}
        }
    }
}

fn check_scan(index: u32, robot: &mut Robot, matcher: &mut Matcher) {
    let (now, settings) = (read_monotonic_time(), DetectionSettings::default());
    let pose = OwnPose {
        map: "floor-1".into(),
        x: f64::from(index % ROBOTS_PER_LANE) * LANE_LENGTH_M / f64::from(ROBOTS_PER_LANE),
        y: f64::from(index / ROBOTS_PER_LANE) * LANE_PITCH_M - 1.5,
        sigma_m: 0.03,
        ..OwnPose::default()
    };
    let positions = (0..VEHICLES_PER_LANE).map(|vehicle| compute_x(vehicle, now));
    let is_detected = |x: &f64| {
        (LANE_END_M..LANE_LENGTH_M - LANE_END_M).contains(x) && (x - pose.x).abs() < SENSOR_RANGE_M
    };
    let detections = Vec::from_iter(positions.filter(is_detected).map(|x| Detection {
        x: x - pose.x,
        y: 1.5,
        sigma_m: 0.04,
        ..Detection::default()
    }));
    let scan = Scan::new(now, &pose, &detections, &settings).expect("the values are in range");
    let peers = (robot.iter_located_peers()).map(|(handle, id, pose)| ((id, handle), *pose));
    let matches = match_detections(
        matcher,
        now,
        &scan,
        &settings,
        peers,
        |_, handle, _| match robot.check_peer(now, handle, ZoneId(0)) {
            Verdict::Trusted { valid_until } => Ok(valid_until),
            Verdict::Untrusted(reason) => Err(NeighbourReason::Verdict(reason)),
        },
    );
    robot.set_pose(now, now, scan.get_pose());
    let untrusted = matches.iter().filter(|entry| entry.reason.is_some());
    COUNTS[0].fetch_add(matches.len() as u64, Ordering::Relaxed);
    COUNTS[1].fetch_add(untrusted.count() as u64, Ordering::Relaxed);
}

/// The vehicles of a lane share one connection. Each sends five positions and one state a second.
async fn run_lane(lane: u32) {
    let options = MqttOptions::new(format!("lane{lane}"), "127.0.0.1", 1883);
    let (client, mut event_loop) = AsyncClient::new(options, 10_000);
    event_loop.network_options.set_tcp_nodelay(true);
    let publish_message = move |client: &AsyncClient, vehicle: u32, subtopic, actions: Value| {
        let topic = format!("uagv/v2/lane{lane}/{vehicle}/{subtopic}");
        let mut message = create_visualization(lane, vehicle);
        if subtopic == "state" {
            message["paused"] = (actions[0]["actionType"] == "startPause").into();
            message["actionStates"] = actions;
            message["information"] = "The size of the fields that the proxy ignores. "
                .repeat(12)
                .into();
        }
        client
            .try_publish(topic, QoS::AtMostOnce, false, message.to_string())
            .ok();
    };
    let sender = client.clone();
    tokio::spawn(async move {
        let mut ticks = interval(POSITION_INTERVAL / VEHICLES_PER_LANE);
        for step in 0_u32.. {
            ticks.tick().await;
            let vehicle = step % VEHICLES_PER_LANE;
            publish_message(&sender, vehicle, "visualization", Value::Null);
            if (step / VEHICLES_PER_LANE + vehicle).is_multiple_of(5) {
                publish_message(&sender, vehicle, "state", json!([]));
            }
        }
    });
    loop {
        match event_loop.poll().await {
            Ok(Event::Incoming(Packet::ConnAck(_))) => {
                let filter = format!("uagv/v2/lane{lane}/+/instantActions");
                client.subscribe(filter, QoS::AtMostOnce).await.ok();
            }
            Ok(Event::Incoming(Packet::Publish(packet))) => {
                let message: Value =
                    serde_json::from_slice(&packet.payload).expect("the proxy sends JSON");
                let serial_number = message["serialNumber"].as_str().unwrap_or_default();
                if message["actions"][0]["actionType"] == "startPause" {
                    let robot_id = format!("lane{lane}.{serial_number}");
                    println!(
                        "{}",
                        json!({ "time_us": read_monotonic_time(), "paused": robot_id })
                    );
                }
                let vehicle = serial_number
                    .parse()
                    .expect("the serial number is an index");
                publish_message(&client, vehicle, "state", message["actions"].clone());
            }
            Ok(_) => {}
            Err(_) => sleep(POSITION_INTERVAL).await,
        }
    }
}

fn create_visualization(lane: u32, vehicle: u32) -> Value {
    let now = read_clocks();
    json!({
        "headerId": 0,
        "timestamp": format_timestamp(now.wall + Duration::from_secs(vehicle.into())),
        "version": "2.1.0",
        "manufacturer": format!("lane{lane}"),
        "serialNumber": vehicle.to_string(),
        "agvPosition": {
            "x": compute_x(vehicle, now.monotonic),
            "y": f64::from(lane) * LANE_PITCH_M,
            "theta": 0,
            "mapId": "floor-1",
            "positionInitialized": true,
        },
        "velocity": { "vx": SPEED_M_S, "vy": 0, "omega": 0 },
    })
}
