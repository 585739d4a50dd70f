//! How a Byzantine gateway alters the deliveries of one robot.

use std::time::Duration;

use qlease_core::session::{Delivery, DeliveryItem, RelayTimestamp};
use qlease_core::{Digest, MonotonicTime, RobotId, SiteVersion};
use rand::RngExt;
use rand::rngs::StdRng;

use crate::scenario::GatewayBehaviour;

/// Withholding affects one pair of robots in this many, so that the gateway mostly works.
const WITHHELD_PAIR_DIVISOR: u8 = 4;

/// Applies `behaviour` to a delivery for `recipient`, and returns whether that has any effect.
pub(super) fn alter_delivery(
    behaviour: GatewayBehaviour,
    recipient: &RobotId,
    delay: Duration,
    delivery: &mut Delivery,
    rng: &mut StdRng,
) -> bool {
    let is_withheld = |item: &DeliveryItem| {
        get_sender(item).is_some_and(|peer| {
            let pair_hash = Digest::compute("withheld pair", &(recipient, peer));
            pair_hash.0[0].is_multiple_of(WITHHELD_PAIR_DIVISOR)
        })
    };
    let (original, items) = (delivery.clone(), &mut delivery.items);
    match behaviour {
        GatewayBehaviour::WithholdRelayed if items.iter().any(is_withheld) => items.clear(),
        GatewayBehaviour::WithholdRelayed => {
            items.retain(|item| !matches!(item, DeliveryItem::Grant(_)))
        }
        GatewayBehaviour::WithholdPairs => items.retain(|item| !is_withheld(item)),
        GatewayBehaviour::WithholdNotices => {
            items.retain(|item| !matches!(item, DeliveryItem::Removed { .. }))
        }
        GatewayBehaviour::FalseEchoes => {
            delivery.echo = Some(RelayTimestamp::new(MonotonicTime(rng.random())))
        }
        GatewayBehaviour::FalseExpiry => {
            for item in items {
                if let DeliveryItem::ChainValues { links, .. } = item {
                    super::forgery::advance_chain_indexes(links);
                }
            }
        }
        GatewayBehaviour::DelayDeliveries => {
            delivery.echo = delivery.echo.map(|echo| echo.add_duration(delay));
            return true;
        }
        GatewayBehaviour::DelayReplies => return true,
        _ => {}
    }
    *delivery != original
}

/// Creates notices about `robots` for the recipient's `version`, the next one, or one that never comes.
pub(super) fn create_false_notices(
    robots: impl Iterator<Item = RobotId>,
    version: SiteVersion,
    rng: &mut StdRng,
) -> Delivery {
    let site_version =
        [version, version.next(), SiteVersion(u64::MAX)][rng.random_range(..3_usize)];
    Delivery {
        echo: None,
        items: robots
            .map(|peer| DeliveryItem::Removed { peer, site_version })
            .collect(),
    }
}

pub(super) fn get_sender(item: &DeliveryItem) -> Option<&RobotId> {
    match item {
        DeliveryItem::Proof { peer, .. } | DeliveryItem::Exchange { peer, .. } => Some(peer),
        _ => None,
    }
}
