//! What a simulated robot has in its state directory. A stop is a power loss, so it keeps only what an
//! agent's periodic writes have stored.

use std::sync::Arc;

use qlease_agent::{PreviewCache, STATE_WRITE_INTERVAL, TableWriteTimer};
use qlease_core::epoch_preview::EpochPreview;
use qlease_core::{GrantTable, MonotonicTime, TrustBundle};
use qlease_robot::Robot;

use super::FleetState;
use crate::scenario::PairKeys;

pub(super) struct Storage {
    /// An agent writes it at each change (R11).
    pub(super) trust_bundle: Arc<TrustBundle>,
    pub(super) grant_table: GrantTable,
    pub(super) epoch_preview: Option<Arc<EpochPreview>>,
    next_write_time: MonotonicTime,
    table_timer: TableWriteTimer,
}

impl Storage {
    /// With cached pair keys, the robot was last shut down after the site's enrolment.
    pub(super) fn new(fleet: &FleetState, site: usize) -> Self {
        Self {
            trust_bundle: fleet.options.trust_bundle.clone(),
            grant_table: match fleet.world.get_scenario().neighbours.pair_keys {
                PairKeys::Cached => fleet.world.get_initial_table(site).clone(),
                PairKeys::Cold => GrantTable::default(),
            },
            epoch_preview: fleet.options.epoch_preview.clone(),
            next_write_time: MonotonicTime::ZERO,
            table_timer: TableWriteTimer::default(),
        }
    }

    pub(super) fn start_timers(&mut self, now: MonotonicTime) {
        self.next_write_time = now + STATE_WRITE_INTERVAL;
        self.table_timer = TableWriteTimer::default();
    }

    pub(super) fn write_due_changes(
        &mut self,
        now: MonotonicTime,
        core: &Robot,
        previews: Option<&PreviewCache>,
    ) {
        // The world does not know the version that the first table was stored with.
        if self.grant_table.version.0 == 0
            && let Some(table) = core.get_grant_table()
            && table.get_root() == self.grant_table.get_root()
        {
            self.grant_table.version = table.version;
        }
        if now < self.next_write_time {
            return;
        }
        self.next_write_time = now + STATE_WRITE_INTERVAL;
        self.epoch_preview = previews.and_then(PreviewCache::get_preview).cloned();
        if let Some(table) = core.get_grant_table()
            && table.get_root() != self.grant_table.get_root()
            && self.table_timer.is_due(now)
        {
            self.grant_table = table.clone();
            self.table_timer.record_write(now, table);
        }
    }
}
