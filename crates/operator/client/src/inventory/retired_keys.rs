//! Carries the retired robot keys (R5) through an export and an import.

use std::collections::BTreeSet;

use qlease_core::Digest;
use qlease_registry::limits::PAGE_KEY_COUNT_MAX;
use qlease_registry::{Query, QueryResult};

use crate::read::read_result;
use crate::{Client, ClientError, RobotView, Selector};

impl Client {
    /// Returns all robots and all retired keys.
    pub async fn read_full_inventory(
        &self,
    ) -> Result<(Vec<RobotView>, BTreeSet<Digest>), ClientError> {
        // In the other order, the key of a robot that is enrolled between the reads would count as retired.
        let mut keys = self.list_used_robot_keys().await?;
        let robots = self
            .select_robots(&Selector::default())
            .await?
            .describe_robots();
        for key_hash in robots.iter().filter_map(|robot| robot.key_hash) {
            keys.remove(&key_hash);
        }
        Ok((robots, keys))
    }

    async fn list_used_robot_keys(&self) -> Result<BTreeSet<Digest>, ClientError> {
        let mut keys = BTreeSet::new();
        loop {
            let query = Query::UsedRobotKeys(keys.last().copied());
            let page = read_result!(self, query, QueryResult::UsedRobotKeys(page) => page)?;
            keys.extend(&page);
            if page.len() < PAGE_KEY_COUNT_MAX {
                return Ok(keys);
            }
        }
    }
}
