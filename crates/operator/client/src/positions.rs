//! Reads robots' positions from the gateways of a site. Like status reports, they are advisory.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use qlease_config::HostAddress;
use qlease_core::RobotId;
use qlease_core::floor_plan::{
    PositionQuery, PositionResponse, ReportedPosition, UNMATCHED_COUNT_MAX,
};
use qlease_net::CallTimeout;

use crate::Client;
use crate::site_status::UNCONFIRMED_KEY_MESSAGE;

/// The positions that the gateways of one site report.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SitePositions {
    /// The newest position of each robot on any gateway.
    pub robots: BTreeMap<RobotId, ReportedPosition>,
    /// Why a gateway gave no positions, for each such gateway.
    pub warnings: Vec<String>,
}

impl SitePositions {
    /// Only the gateway that a robot syncs with has its unmatched detections, while a forwarded
    /// position can be the newest. The two are therefore merged separately.
    fn merge_position(&mut self, robot: RobotId, mut position: ReportedPosition) {
        position.unmatched_mm.truncate(UNMATCHED_COUNT_MAX);
        match self.robots.entry(robot) {
            Entry::Vacant(entry) => drop(entry.insert(position)),
            Entry::Occupied(entry) => {
                let newest = entry.into_mut();
                if position.age_ms < newest.age_ms {
                    std::mem::swap(newest, &mut position);
                }
                if newest.unmatched_mm.is_empty() && newest.map == position.map {
                    newest.unmatched_mm = position.unmatched_mm;
                }
            }
        }
    }
}

impl Client {
    /// Asks all `gateways` at once for the position of every robot.
    pub async fn fetch_positions(
        &self,
        gateways: &[HostAddress],
        timeout: impl Into<CallTimeout>,
    ) -> SitePositions {
        let results = self
            .call_gateways::<PositionResponse>(gateways, &PositionQuery::ListPositions, timeout)
            .await;
        let mut positions = SitePositions::default();
        for (address, results) in gateways.iter().zip(results) {
            for result in results {
                match result.and_then(|robots| robots.ok_or(UNCONFIRMED_KEY_MESSAGE.into())) {
                    Ok(robots) => robots
                        .into_iter()
                        .for_each(|(robot, position)| positions.merge_position(robot, position)),
                    Err(error) => positions
                        .warnings
                        .push(format!("gateway {address} gave no positions: {error}")),
                }
            }
        }
        positions
    }
}

#[cfg(test)]
mod tests {
    use qlease_core::pose::MapTag;

    use super::*;

    #[test]
    fn newest_position_keeps_the_detections_of_another_gateway_in_either_order() {
        let create_position = |age_ms: u32, unmatched_count| ReportedPosition {
            age_ms,
            map: MapTag(1),
            position_mm: [age_ms as i32, 0],
            unmatched_mm: vec![[5, 6]; unmatched_count],
        };
        let robot: RobotId = "a".parse().unwrap();
        for reports in [[(10, 0), (20, 99)], [(20, 99), (10, 0)]] {
            let mut positions = SitePositions::default();
            for (age_ms, unmatched_count) in reports {
                positions.merge_position(robot.clone(), create_position(age_ms, unmatched_count));
            }
            let expected = create_position(10, UNMATCHED_COUNT_MAX);
            assert_eq!(positions.robots[&robot], expected);
        }
    }
}
