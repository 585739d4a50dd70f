//! Decides from the replicas' key lists who may read a gateway's reports.
//!
//! A key is *confirmed* while a quorum lists it in answers to requests of the last
//! [`CONFIRMATION_LIFETIME`]. A quorum has applied an acknowledged removal, so every later quorum of
//! answers has a correct one that omits the key. A removed key therefore loses its confirmation within
//! that lifetime, whichever replicas lag, lie or are unreachable. No wall clock is involved.
//!
//! Operators need to see an outage, so a key that was confirmed stays *known* until its end, or until a
//! replica omits it whose log is as long as the shortest of its confirmation. One of those is a correct
//! replica's, so the log of any correct replica with the removal is that long.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use qlease_core::{Digest, Epoch, MonotonicTime, ReplicaId, TrustBundle};
use qlease_registry::ReaderList;

const CONFIRMATION_LIFETIME: Duration = Duration::from_secs(2);
/// Keeps a replica's value from overflowing the monotonic time.
const REMAINING_DURATION_MAX: Duration = Duration::from_hours(10 * 365 * 24);

/// What a key may read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Access {
    Refused,
    /// Robots' modes and their counts.
    Known,
    /// Also contacts and join requests, and anything else that locates a robot.
    Confirmed,
}

/// One replica's list of keys.
#[derive(Debug)]
pub(crate) struct KeyList {
    /// The epoch of the bundle that authenticated the replica.
    pub(crate) epoch: Epoch,
    pub(crate) requested_at: MonotonicTime,
    pub(crate) readers: ReaderList,
}

impl KeyList {
    fn compute_end(&self, key: &Digest) -> Option<MonotonicTime> {
        let remaining = Duration::from_millis((*self.readers.keys.get(key)?)?);
        Some(self.requested_at + remaining.min(REMAINING_DURATION_MAX))
    }
}

/// The least values among the lists that last confirmed a key.
#[derive(Debug)]
struct Confirmation {
    sequence: u64,
    ends_at: Option<MonotonicTime>,
}

/// The keys of one kind of reader: operators, or the site's gateways.
#[derive(Debug, Default)]
pub(crate) struct ReaderKeys {
    latest_lists: BTreeMap<ReplicaId, KeyList>,
    known_keys: BTreeMap<Digest, Confirmation>,
    has_confirmed_any_key: bool,
}

impl ReaderKeys {
    pub(crate) fn record_list(
        &mut self,
        now: MonotonicTime,
        bundle: &TrustBundle,
        replica: ReplicaId,
        list: KeyList,
    ) {
        let previous = self.latest_lists.get(&replica);
        if previous.is_some_and(|previous| previous.requested_at > list.requested_at) {
            return;
        }
        // One replica can shorten a key's access, as it can end it by an omission.
        for (key, confirmation) in &mut self.known_keys {
            if list.readers.sequence >= confirmation.sequence {
                let ends = confirmation.ends_at.into_iter();
                confirmation.ends_at = ends.chain(list.compute_end(key)).min();
            }
        }
        self.latest_lists.insert(replica, list);
        let lists = self.latest_lists.values();
        let listed = BTreeSet::from_iter(lists.clone().flat_map(|list| list.readers.keys.keys()));
        let confirmed = (listed.into_iter())
            .filter_map(|key| Some((*key, self.find_confirmation(now, bundle, key)?)));
        self.known_keys.extend(Vec::from_iter(confirmed));
        self.has_confirmed_any_key |= !self.known_keys.is_empty();
        self.known_keys.retain(|key, confirmation| {
            lists.clone().all(|KeyList { readers, .. }| {
                readers.sequence < confirmation.sequence || readers.keys.contains_key(key)
            })
        });
    }

    pub(crate) fn get_access(
        &self,
        now: MonotonicTime,
        bundle: &TrustBundle,
        key: &Digest,
    ) -> Access {
        let has_not_ended = |known: &Confirmation| known.ends_at.is_none_or(|end| now < end);
        if self.find_confirmation(now, bundle, key).is_some() {
            Access::Confirmed
        } else if self.known_keys.get(key).is_some_and(has_not_ended) {
            Access::Known
        } else {
            Access::Refused
        }
    }

    /// Returns the log sequence of the latest list of `replica`, or 0 without one.
    pub(crate) fn get_sequence(&self, replica: ReplicaId) -> u64 {
        (self.latest_lists.get(&replica)).map_or(0, |list| list.readers.sequence)
    }

    pub(crate) fn count_known_keys(&self) -> usize {
        self.known_keys.len()
    }

    /// Returns whether a quorum has ever listed a key. One lying replica can end all known keys, but not this.
    pub(crate) fn has_confirmed_any_key(&self) -> bool {
        self.has_confirmed_any_key
    }

    fn find_confirmation(
        &self,
        now: MonotonicTime,
        bundle: &TrustBundle,
        key: &Digest,
    ) -> Option<Confirmation> {
        let lists = self.latest_lists.values().filter(|list| {
            list.epoch == bundle.epoch
                && now < list.requested_at + CONFIRMATION_LIFETIME
                && list.readers.keys.contains_key(key)
        });
        if lists.clone().count() < bundle.get_quorum_size() {
            return None;
        }
        Some(Confirmation {
            sequence: lists.clone().map(|list| list.readers.sequence).min()?,
            ends_at: lists.filter_map(|list| list.compute_end(key)).min(),
        })
    }
}

#[cfg(test)]
mod tests {
    use qlease_fixtures::TestCluster;

    use super::*;

    const KEY: Digest = Digest([1; 32]);

    /// Each character of `answers` is a replica that lists the key (`+`), omits it (`-`), omits it because
    /// it lacks the addition (`<`), lists it for another 10 s (`e`) or is silent.
    fn record_answers(
        keys: &mut ReaderKeys,
        bundle: &TrustBundle,
        time_ms: u64,
        answers: &str,
    ) -> Access {
        let now = MonotonicTime::from_millis(time_ms);
        for (index, answer) in (0..)
            .zip(answers.chars())
            .filter(|(_, answer)| *answer != '.')
        {
            let list = KeyList {
                epoch: bundle.epoch,
                requested_at: now,
                readers: create_list(answer),
            };
            keys.record_list(now, bundle, ReplicaId(index), list);
        }
        keys.get_access(now, bundle, &KEY)
    }

    fn create_list(answer: char) -> ReaderList {
        let (sequence, keys) = match answer {
            '<' => (1, [].into()),
            '+' => (2, [(KEY, None)].into()),
            'e' => (2, [(KEY, Some(10_000))].into()),
            _ => (3, [].into()),
        };
        ReaderList { sequence, keys }
    }

    #[test]
    fn one_lying_replica_does_not_hide_that_keys_are_registered() {
        let (mut keys, bundle) = (ReaderKeys::default(), TestCluster::new(1).bundle);
        record_answers(&mut keys, &bundle, 0, "++++..-");
        assert!(!keys.has_confirmed_any_key());
        for (time_ms, answers) in [(1, "++++++-"), (5000, "......-")] {
            record_answers(&mut keys, &bundle, time_ms, answers);
            assert!(keys.has_confirmed_any_key(), "{answers}");
        }
    }

    #[test]
    fn access_follows_the_answers_and_their_age() {
        use Access::{Confirmed, Known, Refused};
        let bundle = TestCluster::new(1).bundle;
        for steps in [
            &[(0, "++++---", Refused), (1, "....+..", Confirmed)][..],
            &[(0, "++++...", Refused), (2000, "....+++", Refused)],
            // An isolated gateway.
            &[
                (0, "+++++++", Confirmed),
                (1999, "", Confirmed),
                (2000, "", Known),
            ],
            // Four replicas lag or lie.
            &[
                (0, "+++++++", Confirmed),
                (2000, "++++...", Known),
                (2001, "....-..", Refused),
            ],
            // Two replicas have the removal first, or lie. The gateway cannot tell which.
            &[
                (0, "+++++++", Confirmed),
                (3000, "+++++--", Confirmed),
                (9000, ".....--", Refused),
            ],
            // Replicas that have yet to apply the addition prove no removal.
            &[(0, "+++++..", Confirmed), (3000, ".....<<", Known)],
            &[(0, "+++++<<", Confirmed), (3000, ".....<<", Known)],
            // A replica proves the removal with its first answer.
            &[(0, "+++++..", Confirmed), (3000, "......-", Refused)],
            // The key ends in the outage, although two replicas deny that.
            &[
                (0, "++eee..", Confirmed),
                (9999, "", Known),
                (10_000, "++.....", Refused),
            ],
            // Only one replica reports an earlier end before the outage.
            &[
                (0, "+++++++", Confirmed),
                (3000, "e", Known),
                (13_000, "", Refused),
            ],
            // The answer to an earlier request does not replace an omission.
            &[(5, "-", Refused), (4, "+++++", Refused)],
            &[(0, "+++++++", Confirmed), (3_600_000, "--.....", Refused)],
        ] {
            let mut keys = ReaderKeys::default();
            for &(time_ms, answers, expected) in steps {
                let actual = record_answers(&mut keys, &bundle, time_ms, answers);
                assert_eq!(actual, expected, "at {time_ms} ms of {steps:?}");
            }
        }
    }

    #[test]
    fn r11_answers_of_an_earlier_epoch_confirm_nothing() {
        let (mut bundle, mut keys) = (TestCluster::new(1).bundle, ReaderKeys::default());
        record_answers(&mut keys, &bundle, 0, "++++...");
        bundle.epoch = bundle.epoch.next();
        assert_eq!(
            record_answers(&mut keys, &bundle, 1, "....+++"),
            Access::Refused
        );
    }

    #[test]
    fn delayed_answers_confirm_nothing() {
        let (bundle, mut keys) = (TestCluster::new(1).bundle, ReaderKeys::default());
        let now = MonotonicTime::ZERO + CONFIRMATION_LIFETIME;
        for replica in bundle.iter_replica_ids() {
            let list = KeyList {
                epoch: bundle.epoch,
                requested_at: MonotonicTime::ZERO,
                readers: create_list('+'),
            };
            keys.record_list(now, &bundle, replica, list);
        }
        assert_eq!(keys.get_access(now, &bundle, &KEY), Access::Refused);
    }
}
