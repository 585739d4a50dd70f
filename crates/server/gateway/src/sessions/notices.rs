//! Tells a removed robot, and the robots that may trust it, that it has no grant (R12).
//!
//! A deletion reaches the catalog under its write lock. So each sync either has stored its proofs and
//! recorded their recipients before the notices are queued, or sees that its sender is removed.

use std::sync::atomic::Ordering;

use smallvec::SmallVec;

use super::directory::SessionDirectory;
use super::{DeliveryContext, Sender, SessionTable};
use crate::catalog::Catalog;

impl SessionTable {
    /// Tells `sender` that it has no grant, if that is so.
    pub(crate) fn queue_own_notice(&self, context: &mut DeliveryContext, sender: &Sender) {
        if let Some(site_version) = sender.removal_version
            && let Some(mut session) = self.directory.read().lock_by_id(sender.header.session_id)
        {
            session
                .mailbox
                .refuse_item(context.now, sender.robot.clone(), site_version);
            session.queue_deadline(context.queue);
        }
    }

    pub(super) fn has_new_deletions(&self, catalog: &Catalog) -> bool {
        self.notified_deletion_count.load(Ordering::Relaxed) < catalog.site.deletions.get_count()
    }

    /// Discards the proofs of each newly deleted robot. It and the robots that got one get a notice.
    pub(super) fn queue_notices(
        &self,
        directory: &SessionDirectory,
        context: &mut DeliveryContext,
    ) {
        if !self.has_new_deletions(context.catalog) {
            return;
        }
        let (now, deletions) = (context.now, &context.catalog.site.deletions);
        let notified_count =
            (self.notified_deletion_count).fetch_max(deletions.get_count(), Ordering::Relaxed);
        for (robot, version) in deletions.iter_after(notified_count) {
            let Some(mut session) = directory.lock_by_robot(robot) else {
                continue;
            };
            if let Some(log) = directory.find_log(session.grant_index) {
                log.close();
            }
            session.mailbox.push_notice(now, robot, *version);
            session.queue_deadline(context.queue);
            session.removed_path = session.path.or(session.removed_path);
            self.paths.replace_path(&mut session.path, None);
            let links = session.mailbox.links.iter_links();
            let holder_slots =
                SmallVec::<[_; 32]>::from_iter(links.filter_map(|(_, link)| link.peer_slot));
            let grant_index = session.grant_index;
            drop(session);
            for slot in holder_slots {
                let Some(mut holder) = directory.lock_slot(slot) else {
                    continue;
                };
                directory.apply_arrivals(&mut holder);
                if holder.mailbox.retract_proof(now, grant_index) {
                    holder.mailbox.push_notice(now, robot, *version);
                }
                holder.queue_deadline(context.queue);
            }
        }
    }
}
