//! Finds the vehicles on the broker.
//!
//! A wildcard subscription cannot exclude a vehicle that floods it. So the fleet subscribes to each
//! vehicle's own topics, and only this separate session uses wildcards, for a fraction of the time.

use std::collections::HashSet;
use std::convert::Infallible;
use std::time::Duration;

use qlease_vehicle::VehicleName;
use tokio::sync::mpsc;
use tokio::time::sleep;

use crate::broker::{BrokerOptions, Client, RECONNECT_BACKOFF};
use crate::topics::{Interface, parse_topic};

/// A scan finds every vehicle with a retained `connection` message, or with four messages a second.
const SCAN_DURATION: Duration = Duration::from_millis(300);
/// The whole period is no multiple of a usual message interval, so slower vehicles are found in turn.
const SCAN_PAUSE: Duration = Duration::from_millis(1930);
/// A `connection` or `visualization` message fits, and a flood of large messages costs nothing.
const SCANNED_PACKET_SIZE_MAX: u32 = 16 << 10;
pub const QUEUE_LENGTH_MAX: usize = 4096;

/// Sends each vehicle's name to `discoveries`, in each scan that finds it.
pub async fn scan_topics(
    mut options: BrokerOptions,
    interfaces: Vec<Interface>,
    discoveries: mpsc::Sender<VehicleName>,
) {
    options.packet_size_max = SCANNED_PACKET_SIZE_MAX;
    loop {
        // The fleet's own session reports the broker's faults.
        if let Ok((client, mut session)) = options.open_session().await {
            let receive_names = async {
                let (mut found_names, mut scan_start) =
                    (HashSet::new(), tokio::time::Instant::now());
                while let Ok(message) = session.receive_message().await {
                    if scan_start.elapsed() > SCAN_PAUSE
                        || found_names.len() > 16 * QUEUE_LENGTH_MAX
                    {
                        (found_names, scan_start) = (HashSet::new(), tokio::time::Instant::now());
                    }
                    if let Some(topic) = parse_topic(&interfaces, &message.topic)
                        && !message.payload.is_empty()
                        && !found_names.contains(topic.vehicle)
                        && let Some(name) = VehicleName::parse(topic.vehicle)
                    {
                        found_names.insert(name.clone());
                        discoveries.send(name).await.ok();
                    }
                }
            };
            tokio::select! {
                () = receive_names => {}
                never = repeat_scans(&client, &interfaces) => match never {},
            }
        }
        sleep(RECONNECT_BACKOFF.compute_delay(u32::MAX)).await;
    }
}

async fn repeat_scans(client: &Client, interfaces: &[Interface]) -> Infallible {
    loop {
        for (is_subscribed, duration) in [(true, SCAN_DURATION), (false, SCAN_PAUSE)] {
            for filter in interfaces
                .iter()
                .flat_map(|interface| interface.iter_filters("+/+", true))
            {
                client.set_subscription(filter, is_subscribed);
            }
            sleep(duration).await;
        }
    }
}
