//! Decides from the replicas' key lists who may read a gateway's reports.
//!
//! A key is *confirmed* while a quorum lists it in answers to requests of the last
//! [`CONFIRMATION_LIFETIME`]. A quorum has applied an acknowledged removal, so every later quorum of
//! answers has a correct one that omits the key. A removed key therefore loses its confirmation within
//! that lifetime, whichever replicas lag, lie or are unreachable. No wall clock is involved.
//!
//! Operators need to see an outage, so a key that was confirmed stays *known* until a replica that has
//! listed it omits it. No key is ever added again, so from a correct replica that proves a removal.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use qlease_core::{Digest, Epoch, MonotonicTime, ReplicaId, TrustBundle};

const CONFIRMATION_LIFETIME: Duration = Duration::from_secs(2);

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
    pub(crate) fingerprints: BTreeSet<Digest>,
}

/// The keys of one kind of reader: operators, or the site's gateways.
#[derive(Debug, Default)]
pub(crate) struct ReaderKeys {
    latest_lists: BTreeMap<ReplicaId, KeyList>,
    known_keys: BTreeSet<Digest>,
}

impl ReaderKeys {
    pub(crate) fn record_list(
        &mut self,
        now: MonotonicTime,
        bundle: &TrustBundle,
        replica: ReplicaId,
        list: KeyList,
    ) {
        if let Some(previous) = self.latest_lists.get(&replica) {
            for removed in previous.fingerprints.difference(&list.fingerprints) {
                self.known_keys.remove(removed);
            }
        }
        self.latest_lists.insert(replica, list);
        let listed = self
            .latest_lists
            .values()
            .flat_map(|list| &list.fingerprints);
        let unknown = listed.filter(|key| !self.known_keys.contains(key));
        let confirmed = unknown.filter(|key| self.is_confirmed(now, bundle, key));
        self.known_keys.extend(Vec::from_iter(confirmed.copied()));
    }

    pub(crate) fn get_access(
        &self,
        now: MonotonicTime,
        bundle: &TrustBundle,
        key: &Digest,
    ) -> Access {
        if self.is_confirmed(now, bundle, key) {
            Access::Confirmed
        } else if self.known_keys.contains(key) {
            Access::Known
        } else {
            Access::Refused
        }
    }

    pub(crate) fn get_known_keys(&self) -> &BTreeSet<Digest> {
        &self.known_keys
    }

    fn is_confirmed(&self, now: MonotonicTime, bundle: &TrustBundle, key: &Digest) -> bool {
        let confirmations = self.latest_lists.values().filter(|list| {
            list.epoch == bundle.epoch
                && now < list.requested_at + CONFIRMATION_LIFETIME
                && list.fingerprints.contains(key)
        });
        confirmations.count() >= bundle.get_quorum_size()
    }
}

#[cfg(test)]
mod tests {
    use qlease_fixtures::TestCluster;

    use super::*;

    const KEY: Digest = Digest([1; 32]);

    /// Each character of `answers` is a replica that lists the key (`+`), omits it (`-`) or is silent.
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
                fingerprints: (answer == '+').then_some(KEY).into_iter().collect(),
            };
            keys.record_list(now, bundle, ReplicaId(index), list);
        }
        keys.get_access(now, bundle, &KEY)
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
            // Two replicas lie, and answer last.
            &[
                (0, "+++++++", Confirmed),
                (3000, "+++++--", Confirmed),
                (9000, ".....--", Known),
            ],
            // Replicas that have yet to apply the addition prove no removal.
            &[(0, "+++++..", Confirmed), (3000, ".....--", Known)],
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
                fingerprints: [KEY].into(),
            };
            keys.record_list(now, &bundle, replica, list);
        }
        assert_eq!(keys.get_access(now, &bundle, &KEY), Access::Refused);
    }
}
