//! A 10 Hz control loop that runs the robot core in its own process, without an agent.
//!
//! Usage: `embedded_robot AGENT_CONFIG PEER_ID ZONE_NUMBER`. It uses the files of `qlease agent init`.

use std::error::Error;
use std::path::Path;
use std::time::Duration;

use qlease_agent::{
    AgentConfig, GatewayResolver, SourcePort, StateDirectory, bind_udp_socket, check_startup,
};
use qlease_clock::{read_clocks, read_monotonic_time};
use qlease_config::ConfigFile;
use qlease_core::{RobotId, ZoneId};
use qlease_robot::peer::Proximity;
use qlease_robot::udp::wait_for_event;
use qlease_robot::{Event, Robot};

const CYCLE_DURATION: Duration = Duration::from_millis(100);

fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<_> = std::env::args().collect();
    let [_, config_path, peer_id, zone] = arguments.as_slice() else {
        return Err("usage: embedded_robot AGENT_CONFIG PEER_ID ZONE_NUMBER".into());
    };
    let (peer_id, zone) = (RobotId::new(peer_id)?, ZoneId(zone.parse()?));
    let config = AgentConfig::load(Path::new(config_path))?;
    let mut source_port = SourcePort::new(config.listen_address);
    let mut socket = bind_udp_socket(config.listen_address)?;
    let state = StateDirectory::open(&config.state_directory)?;
    let mut resolver = GatewayResolver::new(&config.gateways, config.listen_address);
    let mut robot = create_robot(&config, &state)?;
    let peer = robot.open_contact(read_monotonic_time(), &peer_id, Proximity::Near)?;
    loop {
        resolver.update_robot(&mut robot, read_monotonic_time());
        if let Some(address) = source_port.poll_address(&robot, read_monotonic_time()) {
            socket = bind_udp_socket(address).unwrap_or(socket);
        }
        let cycle_end = read_monotonic_time() + CYCLE_DURATION;
        while let Some(event) = wait_for_event(&mut robot, &socket, cycle_end)? {
            // R11: the next start must not return to the previous epoch.
            if let Event::EpochChanged(bundle) = event
                && let Err(error) = state.write_trust_bundle(&bundle)
            {
                eprintln!("cannot store epoch {}: {error}", bundle.epoch);
            }
        }
        let now = read_monotonic_time();
        let verdict = robot.check_peer(now, peer, zone);
        println!("{:?} {verdict:?}", robot.get_motion_mode(now));
    }
}

fn create_robot(config: &AgentConfig, state: &StateDirectory) -> Result<Robot, Box<dyn Error>> {
    let robot_config = check_startup(config)?.create_robot_config(config, Vec::new());
    let mut seed = [0; 32];
    getrandom::fill(&mut seed)?;
    Ok(Robot::with_pending_gateways(
        robot_config,
        state.get_key().clone(),
        seed,
        read_clocks(),
    )?)
}
