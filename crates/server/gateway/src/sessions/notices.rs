//! Tells a removed robot, and the robots that may trust it, that it has no grant (R12).
//!
//! A deletion reaches the catalog under its write lock. So each sync either has stored its proofs and
//! recorded their recipients before the notices are queued, or sees that its sender is removed.

use std::sync::atomic::Ordering;
use std::time::Duration;

use super::context::NoticeReview;
use super::directory::SessionDirectory;
use super::mailbox::NoticePushes;
use super::{DeliveryContext, Sender, SessionTable};
use crate::catalog::Catalog;

/// The holders that got a notice only from here change to this gateway once its block has been certified.
/// The gateway checks for that at this interval, [`REVIEW_COUNT`] times.
const REVIEW_DELAY: Duration = Duration::from_millis(110);
const REVIEW_COUNT: u32 = 6;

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
            session
                .mailbox
                .push_notice(now, robot, *version, NoticePushes::Twice);
            session.queue_deadline(context.queue);
            session.removed_path = session.path.or(session.removed_path);
            self.paths.replace_path(&mut session.path, None);
            directory.apply_logs(&context.catalog.site, &mut session);
            let links = session.mailbox.links.iter_links();
            let holder_slots = Vec::from_iter(links.filter_map(|(_, link)| link.peer_slot));
            let grant_index = session.grant_index;
            drop(session);
            let has_second_gateway = has_second_gateway(directory, context, &holder_slots);
            let mut deferred_slots = Vec::new();
            for &slot in &holder_slots {
                let Some(mut holder) = directory.lock_slot(slot) else {
                    continue;
                };
                directory.apply_logs(&context.catalog.site, &mut holder);
                if let Some(pushes) =
                    holder
                        .mailbox
                        .retract_proof(now, grant_index, has_second_gateway)
                {
                    if pushes == NoticePushes::AfterFailure {
                        deferred_slots.push(slot);
                        continue;
                    }
                    let pushes = match holder
                        .admission
                        .defers_notices(pushes != NoticePushes::Second)
                    {
                        true => NoticePushes::Never,
                        false => pushes,
                    };
                    holder.mailbox.push_notice(now, robot, *version, pushes);
                }
                holder.queue_deadline(context.queue);
            }
            if has_second_gateway {
                context.queue.notice_reviews.push_back(NoticeReview {
                    due_at: now + REVIEW_DELAY,
                    remaining_count: REVIEW_COUNT,
                    removal: (robot.clone(), *version),
                    holder_slots,
                    deferred_slots,
                });
            }
        }
    }
}

/// Repeats the notices whose holders have since shown that the other gateway has failed.
pub(super) fn review_notices(directory: &SessionDirectory, context: &mut DeliveryContext) {
    let now = context.now;
    let is_due = |review: &mut NoticeReview| review.due_at <= now;
    while let Some(mut review) = context.queue.notice_reviews.pop_front_if(is_due) {
        if !has_second_gateway(directory, context, &review.holder_slots) {
            let (robot, version) = &review.removal;
            for &slot in &review.holder_slots {
                let Some(mut holder) = directory.lock_slot(slot) else {
                    continue;
                };
                if !holder.admission.defers_notices(true) {
                    if review.deferred_slots.contains(&slot) {
                        (holder.mailbox).push_notice(now, robot, *version, NoticePushes::First);
                    }
                    holder.mailbox.repeat_notices(now);
                }
                holder.queue_deadline(context.queue);
            }
        } else if review.remaining_count > 1 {
            review.remaining_count -= 1;
            review.due_at = now + REVIEW_DELAY;
            context.queue.notice_reviews.push_back(review);
        }
    }
}

/// The holders are a sample of the site. Another gateway works if it serves one, and none has left it.
/// A removed holder shows nothing, because its syncs take turns at the gateways.
fn has_second_gateway(
    directory: &SessionDirectory,
    context: &DeliveryContext,
    holder_slots: &[u32],
) -> bool {
    let holders = holder_slots
        .iter()
        .filter_map(|&slot| directory.lock_slot(slot));
    let counts = holders.map(
        |mut holder| match holder.check_grant(&context.catalog.site) {
            Ok(None) => holder.mailbox.has_other_primary(context.now).map(u32::from),
            _ => Some(0),
        },
    );
    counts.sum::<Option<u32>>() > Some(0)
}
