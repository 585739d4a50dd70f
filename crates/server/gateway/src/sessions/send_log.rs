//! Defers the records of a robot's own proofs at a gateway that is only its backup.
//!
//! The log must be applied before the mailbox's links are read.

use std::collections::VecDeque;

use qlease_core::session::{PeerName, ProofItem};
use qlease_core::{GrantIndex, MonotonicTime};

use super::links::KEY_PROOF_LIFETIME;
use super::mailbox::Mailbox;
use crate::catalog::Site;

/// The proofs for 32 peers within their lifetime, and one more set.
const SEND_COUNT_MAX: usize = 4 * 32;

/// The time, and the recipient's grant index and slot, of each forwarded proof of one robot. Oldest first.
#[derive(Debug, Default)]
pub(super) struct SendLog(VecDeque<(MonotonicTime, GrantIndex, u32)>);

impl SendLog {
    /// Returns whether the log has replaced the call of [`Mailbox::record_sent_proof`] for `item`.
    pub(super) fn try_append(&mut self, now: MonotonicTime, item: &ProofItem, slot: u32) -> bool {
        let (PeerName::Index(peer), false) = (&item.peer, item.needs_grant) else {
            return false;
        };
        self.0
            .pop_front_if(|(time, ..)| *time + KEY_PROOF_LIFETIME <= now);
        let has_space = self.0.len() < SEND_COUNT_MAX;
        if has_space {
            self.0.push_back((now, *peer, slot));
        }
        has_space
    }

    pub(super) fn apply_sends(&mut self, site: &Site, mailbox: &mut Mailbox) {
        for (time, peer, slot) in std::mem::take(&mut self.0) {
            if mailbox
                .links
                .find_link(peer)
                .is_none_or(|link| link.proof_sent_at <= time)
            {
                mailbox.record_recipient((time, site), (peer, Some(slot)), false);
            }
        }
    }
}
