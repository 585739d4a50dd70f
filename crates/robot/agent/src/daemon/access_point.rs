//! Tells the robot core with which Wi-Fi access point the host is associated, for admission.
//!
//! The kernel's nl80211 interface needs no privilege for that. Without an answer the core keeps its
//! default, and gateways compare the robot with the site's others that name no access point.

use std::error::Error;
use std::path::Path;
use std::time::Duration;

use linux_raw_sys::netlink::nl80211_attrs::{
    NL80211_ATTR_IFINDEX, NL80211_ATTR_IFTYPE, NL80211_ATTR_MAC,
};
use linux_raw_sys::netlink::nl80211_commands::{
    NL80211_CMD_GET_INTERFACE, NL80211_CMD_GET_STATION,
};
use linux_raw_sys::netlink::nl80211_iftype::NL80211_IFTYPE_STATION;
use neli::consts::nl::NlmF;
use neli::consts::socket::NlFamily;
use neli::genl::{AttrTypeBuilder, Genlmsghdr, GenlmsghdrBuilder, NlattrBuilder};
use neli::nl::NlPayload;
use neli::router::synchronous::NlRouter;
use neli::utils::Groups;
use qlease_core::session::AccessPointId;

use super::shared_agent::SharedAgent;

/// For this long after roaming, the robot's samples count for its previous access point.
pub const ACCESS_POINT_POLL_INTERVAL: Duration = Duration::from_secs(2);
const FIRST_READ_TIMEOUT: Duration = Duration::from_millis(50);

type NetlinkResult<T> = Result<T, Box<dyn Error + Send + Sync>>;
/// The types and payloads of one message's attributes.
type Attributes = Vec<(u16, Vec<u8>)>;

/// Never returns. The first update follows after one interval.
pub(super) async fn follow_access_point(agent: &SharedAgent) {
    loop {
        tokio::time::sleep(ACCESS_POINT_POLL_INTERVAL).await;
        if let Some(id) = read_access_point().await {
            agent.lock().robot.set_access_point(id);
        }
    }
}

/// Reads the access point that the robot's first request names, unless the driver is slow.
pub(super) async fn read_first_access_point() -> AccessPointId {
    let id = tokio::time::timeout(FIRST_READ_TIMEOUT, read_access_point()).await;
    id.ok().flatten().unwrap_or_default()
}

async fn read_access_point() -> Option<AccessPointId> {
    // A request for the family would otherwise load the kernel's Wi-Fi module.
    if !Path::new("/sys/class/ieee80211").exists() {
        return None;
    }
    // A driver may ask its firmware for the station's statistics.
    match tokio::task::spawn_blocking(read_bssid).await {
        Ok(Ok(bssid)) => {
            let id = bssid.as_deref().map(AccessPointId::from_name);
            return Some(id.unwrap_or_default());
        }
        Ok(Err(error)) => tracing::debug!(%error, "cannot read the BSSID"),
        Err(error) => tracing::debug!(%error, "cannot read the BSSID"),
    }
    None
}

fn read_bssid() -> NetlinkResult<Option<Vec<u8>>> {
    let (router, _) = NlRouter::connect(NlFamily::Generic, None, Groups::empty())?;
    let family = router.resolve_genl_family("nl80211")?;
    find_bssid(|command, filter| dump_objects(&router, family, command, filter))
}

/// Finds the address of the peer of the first associated client interface. `dump` lists the objects
/// of a command, for the given attributes.
fn find_bssid(
    dump: impl Fn(u8, Attributes) -> NetlinkResult<Vec<Attributes>>,
) -> NetlinkResult<Option<Vec<u8>>> {
    let client_type = (NL80211_IFTYPE_STATION as u32).to_ne_bytes().to_vec();
    for mut interface in dump(NL80211_CMD_GET_INTERFACE as u8, Vec::new())? {
        if interface.contains(&(NL80211_ATTR_IFTYPE as u16, client_type.clone())) {
            interface.retain(|(kind, _)| *kind == NL80211_ATTR_IFINDEX as u16);
            let stations = dump(NL80211_CMD_GET_STATION as u8, interface)?;
            let mut attributes = stations.into_iter().flatten();
            if let Some((_, address)) =
                attributes.find(|(kind, _)| *kind == NL80211_ATTR_MAC as u16)
            {
                return Ok(Some(address));
            }
        }
    }
    Ok(None)
}

fn dump_objects(
    router: &NlRouter,
    family: u16,
    command: u8,
    filter: Attributes,
) -> NetlinkResult<Vec<Attributes>> {
    let attributes = filter.into_iter().map(|(kind, payload)| {
        let kind = AttrTypeBuilder::default().nla_type(kind).build()?;
        Ok(NlattrBuilder::default()
            .nla_type(kind)
            .nla_payload(payload)
            .build()?)
    });
    let request: Genlmsghdr<u8, u16> = GenlmsghdrBuilder::default()
        .cmd(command)
        .version(1)
        .attrs(attributes.collect::<NetlinkResult<_>>()?)
        .build()?;
    let mut objects = Vec::new();
    for reply in router.send::<_, _, u16, Genlmsghdr<u8, u16>>(
        family,
        NlmF::DUMP,
        NlPayload::Payload(request),
    )? {
        if let Some(object) = reply?.get_payload() {
            let attributes = object.attrs().iter().map(|attribute| {
                (
                    *attribute.nla_type().nla_type(),
                    attribute.nla_payload().as_ref().to_vec(),
                )
            });
            objects.push(attributes.collect());
        }
    }
    Ok(objects)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Every kernel has the family that lists the others, also one without Wi-Fi.
    #[test]
    fn dump_sends_attributes_and_returns_those_of_the_kernel() {
        let (router, _) = NlRouter::connect(NlFamily::Generic, None, Groups::empty()).unwrap();
        let name = (libc::CTRL_ATTR_FAMILY_NAME as u16, b"nlctrl\0".to_vec());
        let (family, command) = (libc::GENL_ID_CTRL as u16, libc::CTRL_CMD_GETFAMILY as u8);
        let families = dump_objects(&router, family, command, vec![name.clone()]).unwrap();
        assert!(families.iter().any(|family| family.contains(&name)));
    }

    /// The numbers are those of `linux/nl80211.h`.
    #[test]
    fn bssid_is_that_of_a_client_interface_and_not_of_the_robots_own_hotspot() {
        let create_index = |index: u32| (3, index.to_ne_bytes().to_vec());
        let create_interface = |index, kind: u32| {
            vec![
                create_index(index),
                (5, kind.to_ne_bytes().to_vec()),
                (6, vec![0; 6]),
            ]
        };
        let bssid = find_bssid(|command, filter| {
            Ok(match command {
                5 => vec![
                    create_interface(1, 3),
                    create_interface(2, 2),
                    create_interface(3, 2),
                ],
                17 if filter == [create_index(2)] => Vec::new(),
                17 => vec![vec![
                    filter[0].clone(),
                    (6, vec![filter[0].1.iter().sum(); 6]),
                ]],
                _ => panic!("unexpected command {command}"),
            })
        });
        assert_eq!(bssid.unwrap(), Some(vec![3; 6]));
    }
}
