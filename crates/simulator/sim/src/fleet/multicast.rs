//! The gateways' multicast datagrams on the emulated radio.

use std::net::SocketAddr;

use qlease_core::SiteId;
use qlease_core::radio::MulticastAttestation;
use qlease_netem::{Transmission, UDP_IP_HEADER_BYTES};

use super::context::WorkerContext;
use super::link::{Direction, Frame, Link, Reach};
use crate::metrics::Counter;
use crate::time::RunTime;

/// Sends `datagram` once from each access point of its site, even one without a listening robot.
/// Returns the slots of the robots that have no emulated radio, and so receive it at once.
pub(super) fn start_multicast_hops(
    context: &mut WorkerContext,
    links: &[Link],
    now: RunTime,
    source: SocketAddr,
    datagram: &[u8],
) -> Vec<usize> {
    let world = context.fleet.world.clone();
    let site_id = MulticastAttestation::decode(datagram).map(|message| message.site);
    let mut sites = world.get_scenario().sites.iter();
    let Some(site) = sites.position(|site| Some(SiteId::from_name(&site.name)) == site_id) else {
        return Vec::new();
    };
    let receivers = links
        .iter()
        .filter(|link| link.site == site && link.reach == Reach::Everybody);
    let now_us = context.to_unix_us(now);
    for (&first_robot, &access_point) in context.access_points.range(world.get_site_robots(site)) {
        let associated = receivers
            .clone()
            .filter(|link| link.access_point == first_robot);
        let frames = associated.filter_map(|link| {
            let frame = Frame {
                slot: link.slot,
                direction: Direction::Multicast,
                remote: source,
                payload: datagram.to_vec(),
            };
            Some((link.station?, frame))
        });
        let (radio, recorder) = (&mut context.radio, &mut context.recorder);
        let (used_before_us, own_before_us) =
            (radio.get_used_airtime_us(), radio.get_own_airtime_us());
        if radio.transmit_multicast(now_us, access_point, datagram.len(), frames)
            == Transmission::Scheduled
        {
            let size = (datagram.len() + UDP_IP_HEADER_BYTES) as u64;
            recorder.add_count(site, Counter::GatewayBytes, size);
            recorder.add_count(site, Counter::Frames, 1);
            recorder.add_count(
                site,
                Counter::OwnAirtimeUs,
                radio.get_own_airtime_us() - own_before_us,
            );
            recorder.add_airtime(
                site,
                first_robot,
                radio.get_used_airtime_us() - used_before_us,
            );
        }
    }
    let wired = receivers.filter(|link| link.station.is_none());
    wired.map(|link| link.slot).collect()
}
