//! How a Byzantine gateway alters the deliveries of one robot.

use std::time::Duration;

use qlease_core::session::{
    Delivery, DeliveryItem, QueueDelay, RadioAdvice, RelayTimestamp, Schedule, Shedding,
};
use qlease_core::{ChainExtension, Digest, GrantIndex, ReplicaId, RobotId, SiteVersion};
use rand::RngExt;
use rand::rngs::StdRng;

use super::{GatewayBehaviour, SessionKeys};

/// Withholding affects one pair of robots in this many, so that the gateway mostly works.
const WITHHELD_PAIR_DIVISOR: u8 = 4;

/// False introductions name up to this many of the first this many grants.
const FALSE_INTRODUCTION_COUNT_MAX: u32 = 100;

/// Applies `behaviour` to a delivery for `recipient`, and returns whether that has any effect.
pub(super) fn alter_delivery(
    behaviour: GatewayBehaviour,
    (recipient, sessions): (&RobotId, &SessionKeys),
    delay: Duration,
    delivery: &mut Delivery,
    rng: &mut StdRng,
) -> bool {
    let is_withheld = |item: &DeliveryItem| {
        sessions.find_sender(item).is_some_and(|peer| {
            let pair_hash = Digest::compute("withheld pair", &(recipient, peer));
            pair_hash.0[0].is_multiple_of(WITHHELD_PAIR_DIVISOR)
        })
    };
    let is_reply = delivery.items.iter().any(is_lease_answer);
    let (original, items) = (delivery.clone(), &mut delivery.items);
    match behaviour {
        GatewayBehaviour::WithholdRelayed if items.iter().any(is_withheld) => {
            items.retain(is_lease_answer)
        }
        GatewayBehaviour::WithholdRelayed => {
            items.retain(|item| !matches!(item, DeliveryItem::Grant(_)))
        }
        GatewayBehaviour::WithholdPairs => items.retain(|item| !is_withheld(item)),
        GatewayBehaviour::WithholdNotices => {
            items.retain(|item| !matches!(item, DeliveryItem::Removed { .. }))
        }
        GatewayBehaviour::FalseEchoes => {
            // A robot ignores an echo outside this range.
            let range = RelayTimestamp::AGE_MAX;
            let shift = range.mul_f64(rng.random_range(0.0..2.0));
            let earliest = delivery.echo.unwrap_or_default().subtract_duration(range);
            delivery.echo = Some(earliest.add_duration(shift))
        }
        GatewayBehaviour::FalseExpiry => {
            for item in items {
                if let DeliveryItem::ChainValues { links, .. } = item {
                    advance_chain_indexes(links);
                }
            }
        }
        GatewayBehaviour::FalseSchedules if is_reply => {
            items.retain(|item| !matches!(item, DeliveryItem::Schedule(_)));
            let schedule = Schedule {
                shift_ms: rng.random::<i16>() >> rng.random_range(0..8),
                outage_ms: rng.random::<u16>() >> rng.random_range(0..8),
                radio: RadioAdvice {
                    shedding: borsh::from_slice(&[
                        rng.random_range(0..=Shedding::Certificates as u8)
                    ])
                    .expect("the byte is a level"),
                    queue_delay: QueueDelay::new(Duration::from_millis(rng.random_range(0..1024))),
                },
            };
            items.insert(0, DeliveryItem::Schedule(schedule));
        }
        GatewayBehaviour::FalseIntroductions if is_reply => {
            items.retain(|item| !matches!(item, DeliveryItem::Introductions(_)));
            let indexes = (0..rng.random_range(0..FALSE_INTRODUCTION_COUNT_MAX))
                .map(|_| GrantIndex(rng.random_range(0..FALSE_INTRODUCTION_COUNT_MAX)));
            items.insert(0, DeliveryItem::Introductions(indexes.collect()));
        }
        GatewayBehaviour::FalsePoses => {
            let mut previous = None;
            for item in items {
                if let DeliveryItem::Proof(delivered) = item
                    && let Some((pose, echo)) =
                        previous.replace((delivered.pose, delivered.proof.echo))
                {
                    if rng.random() {
                        delivered.pose = pose;
                    } else {
                        delivered.proof.echo = echo;
                    }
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

fn is_lease_answer(item: &DeliveryItem) -> bool {
    matches!(item, DeliveryItem::Summary(_) | DeliveryItem::Refusal(_))
}

/// Creates notices about `robots` for the recipient's `version`, the next one, or one that never comes.
pub(super) fn create_false_notices(
    robots: impl Iterator<Item = RobotId>,
    version: SiteVersion,
    is_pending: bool,
    rng: &mut StdRng,
) -> Delivery {
    let site_version =
        [version, version.next(), SiteVersion(u64::MAX)][rng.random_range(..3_usize)];
    Delivery {
        echo: None,
        items: robots
            .map(|peer| DeliveryItem::Removed {
                peer,
                site_version,
                is_pending,
            })
            .collect(),
    }
}

/// Claims later indexes for genuine chain values.
pub(super) fn advance_chain_indexes(links: &mut [(ReplicaId, ChainExtension)]) {
    for (_, link) in links {
        link.index = link.index.saturating_add(20);
    }
}
