//! Combines the replicas' signatures of the gateway directory.

use std::collections::BTreeMap;

use qlease_core::directory::{DirectoryStatement, GatewayDirectory, SignedDirectory};
use qlease_core::{ReplicaId, Signature, TrustBundle};

type Answer = (GatewayDirectory, Signature);

/// The latest verified answer of each replica.
#[derive(Debug, Default)]
pub(super) struct DirectoryAnswers(BTreeMap<ReplicaId, Answer>);

impl DirectoryAnswers {
    /// Returns the version that `replica` has signed, or 0.
    pub(super) fn get_version(&self, replica: ReplicaId) -> u64 {
        let answer = self.0.get(&replica);
        answer.map_or(0, |(directory, _)| directory.version)
    }

    /// Returns whether another replica has signed a newer version than `replica`.
    pub(super) fn is_behind(&self, replica: ReplicaId) -> bool {
        let (version, mut answers) = (self.get_version(replica), self.0.values());
        answers.any(|(directory, _)| directory.version > version)
    }

    /// Stores `answer` if its signature is valid, and returns whether it is.
    pub(super) fn insert_answer(
        &mut self,
        bundle: &TrustBundle,
        replica: ReplicaId,
        answer: Answer,
    ) -> bool {
        let is_valid = is_answer_valid(bundle, replica, &answer);
        self.0.extend(is_valid.then_some((replica, answer)));
        is_valid
    }

    pub(super) fn remove_invalid_answers(&mut self, bundle: &TrustBundle) {
        self.0
            .retain(|&replica, answer| is_answer_valid(bundle, replica, answer));
    }

    /// Returns the directory that a quorum has signed.
    pub(super) fn combine_answers(&self, bundle: &TrustBundle) -> Option<SignedDirectory> {
        let quorum_size = bundle.get_quorum_size();
        self.0.values().find_map(|(directory, _)| {
            let answers = self.0.iter().filter(|(_, (other, _))| other == directory);
            let signatures = answers.map(|(&replica, (_, signature))| (replica, signature.clone()));
            let signatures = Vec::from_iter(signatures.take(quorum_size));
            (signatures.len() == quorum_size).then(|| SignedDirectory {
                directory: directory.clone(),
                signatures,
            })
        })
    }
}

fn is_answer_valid(bundle: &TrustBundle, replica: ReplicaId, answer: &Answer) -> bool {
    let statement = DirectoryStatement::new(bundle, &answer.0);
    statement
        .verify_signature(bundle, replica, &answer.1)
        .is_ok()
}
