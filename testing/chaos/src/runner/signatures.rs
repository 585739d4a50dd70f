//! Collects what the replicas' cores signed, and turns it into the checker's signature pool.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use qlease_checker::{GrantSpan, PooledAttestation, Promise, SignaturePool};
use qlease_consensus::{Statement, Step};
use qlease_core::feed::delta::ZoneChange;
use qlease_core::{
    Digest, Epoch, Grant, Height, ReplicaId, RobotId, SiteHeader, SiteId, SiteVersion, WallTime,
};
use qlease_sim::{RunOutput, World};

/// Header hash, epoch and signer.
type AttestationKey = (Digest, Epoch, ReplicaId);

#[derive(Default)]
pub(super) struct SignatureLog {
    /// The latest expiry, and when it was first emitted.
    attestations: BTreeMap<AttestationKey, (WallTime, WallTime)>,
    headers: BTreeMap<(SiteId, SiteVersion), SiteHeader>,
    /// Each grant, by robot, site and grant version, with the first site version seen to contain it.
    grants: HashMap<(RobotId, SiteId, u64), (Grant, SiteVersion)>,
    statements: BTreeMap<(ReplicaId, Height, u32, Step), Statement>,
    /// Forks and double signatures: the replica at fault if known, the time and a description.
    conflicts: Vec<(Option<ReplicaId>, WallTime, String)>,
}

impl SignatureLog {
    pub(super) fn add_attestation(
        &mut self,
        key: AttestationKey,
        expiry: WallTime,
        emitted_at: WallTime,
    ) {
        let latest = self.attestations.entry(key).or_insert((expiry, emitted_at));
        if expiry > latest.0 {
            *latest = (expiry, emitted_at);
        }
    }

    pub(super) fn add_site_versions(
        &mut self,
        headers: Vec<SiteHeader>,
        mut grants: Vec<Grant>,
        zone_changes: &[ZoneChange],
    ) {
        let Some(&SiteHeader { site, version, .. }) = headers.last() else {
            return;
        };
        if !zone_changes.is_empty() {
            let mut earlier = Vec::from_iter(self.grants.iter().filter_map(
                |(key, (grant, first_version))| {
                    (key.1 == site && *first_version <= version).then_some((first_version, grant))
                },
            ));
            earlier.sort_by_key(|(first_version, _)| **first_version);
            let holders = HashMap::<_, _>::from_iter(
                earlier.into_iter().map(|(_, grant)| (grant.index, grant)),
            );
            for change in zone_changes {
                let changed = change
                    .indexes
                    .iter()
                    .filter_map(|index| holders.get(&index));
                grants.extend(changed.map(|grant| change.apply_to(grant)));
            }
        }
        for grant in grants {
            let (_, first_version) = self
                .grants
                .entry((grant.robot.clone(), site, grant.version))
                .or_insert((grant, version));
            *first_version = version.min(*first_version);
        }
        for header in headers {
            let known = self
                .headers
                .entry((site, header.version))
                .or_insert_with(|| header.clone());
            if *known != header {
                let description = format!(
                    "replicas computed different headers for version {} of site ID {site}",
                    header.version
                );
                self.conflicts
                    .push((None, qlease_clock::read_wall_time(), description));
            }
        }
    }

    pub(super) fn add_statement(&mut self, statement: Statement) {
        let Statement {
            signer,
            height,
            round,
            claim,
        } = statement;
        let first = self
            .statements
            .entry((signer, height, round, claim.step()))
            .or_insert(statement);
        if *first != statement {
            let description = format!(
                "replica {signer} signed {:?} and {claim:?} at height {height}, round {round}",
                first.claim
            );
            self.conflicts
                .push((Some(signer), qlease_clock::read_wall_time(), description));
        }
    }

    /// Adds the signature pool and all conflicts among correct replicas to the history of `output`.
    pub(super) fn export_history(
        &self,
        world: &World,
        faulty_replicas: &BTreeSet<u8>,
        output: &mut RunOutput,
    ) {
        for (replica, time, description) in &self.conflicts {
            if replica.is_none_or(|replica| !faulty_replicas.contains(&replica.0)) {
                output.history.violations.add_violation(
                    Promise::P1,
                    0,
                    time.0,
                    description.clone(),
                );
            }
        }
        let site_indexes: HashMap<_, _> = world
            .get_scenario()
            .list_site_names()
            .into_iter()
            .map(SiteId::from_name)
            .zip(0..)
            .collect();
        let headers: HashMap<_, _> = self
            .headers
            .values()
            .map(|header| (header.compute_hash(), header))
            .collect();
        let mut pool = SignaturePool {
            faulty_replicas: choose_stolen_keys(world, faulty_replicas),
            ..SignaturePool::default()
        };
        for (&(header_hash, epoch, replica), &(expiry, emitted_at)) in &self.attestations {
            let Some(header) = headers.get(&header_hash) else {
                output.warnings.push(format!(
                    "replica {replica} attested header {header_hash}, which no replica published"
                ));
                continue;
            };
            pool.attestations.push(PooledAttestation {
                site: site_indexes[&header.site],
                site_version: header.version.0,
                header_hash: header_hash.0,
                epoch: epoch.0.into(),
                replica: replica.0,
                expiry_us: expiry.0,
                emitted_at_us: emitted_at.0,
            });
        }
        let decisions = output.history.decisions.iter();
        let targets: HashMap<_, _> = decisions
            .map(|decision| (world.get_robot_id(decision.robot), decision.robot))
            .collect();
        for ((robot_id, site, grant_version), (grant, first_version)) in &self.grants {
            pool.grants
                .extend(targets.get(robot_id).map(|&robot| GrantSpan {
                    robot,
                    grant_version: *grant_version,
                    site: site_indexes[site],
                    zones: grant.zones.iter().map(|zone| zone.0).collect(),
                    first_site_version: first_version.0,
                    removal_site_version: Some(
                        self.find_end_version(*site, *first_version, grant).0,
                    ),
                }));
        }
        output.history.signature_pool = Some(pool);
    }

    /// R10: a proof carries over until a header removes its grant, or a header is missing.
    fn find_end_version(
        &self,
        site: SiteId,
        first_version: SiteVersion,
        grant: &Grant,
    ) -> SiteVersion {
        let mut version = first_version.next();
        while self
            .headers
            .get(&(site, version))
            .is_some_and(|header| !header.removals.iter().any(|index| index == grant.index))
        {
            version = version.next();
        }
        version
    }
}

/// Returns `faulty_replicas` and, up to f in all, the last replicas. A replica whose key is stolen
/// may behave correctly, so the promises must hold with f keys in every run.
fn choose_stolen_keys(world: &World, faulty_replicas: &BTreeSet<u8>) -> Vec<u8> {
    let replica_count = world.get_scenario().cluster.replica_count;
    let key_count = faulty_replicas
        .len()
        .max(usize::from(replica_count - 1) / 3);
    let others = (0..replica_count)
        .rev()
        .filter(|replica| !faulty_replicas.contains(replica));
    faulty_replicas
        .iter()
        .copied()
        .chain(others)
        .take(key_count)
        .collect()
}
