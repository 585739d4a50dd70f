//! Creates the keys, the genesis and the servers of a run in virtual time.

use std::net::SocketAddr;

use qlease_config::AttestationConfig;
use qlease_core::{
    ClusterId, Digest, Epoch, ReplicaKeys, SignatureSuite, SigningKey, SiteId, TrustBundle,
};
use qlease_registry::{GatewayKey, Genesis, Operator, Role, RulesVersion};
use serde::Deserialize;

use super::gateway::{VirtualGateway, list_gateway_addresses};
use super::network::Endpoint;
use super::processor::Processor;
use super::replica::{ReplicaSecrets, VirtualReplica};
use super::server::Server;
use crate::operator::define_site;
use crate::{Extension, Scenario, ScenarioError, SimError, World};

/// The keys of a scenario's `replica` table that concern the core.
#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct ReplicaOverrides {
    attestation: AttestationConfig,
}

/// The keys of a scenario's `gateway` table that concern the core.
#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct GatewayOverrides {
    multicast_group: Option<qlease_config::MulticastGroup>,
    forwarding_addresses: Option<Vec<SocketAddr>>,
}

pub(super) struct Deployment {
    pub(super) bundle: TrustBundle,
    pub(super) operator_key: SigningKey,
    pub(super) servers: Vec<(Endpoint, Box<dyn Server>)>,
}

impl Deployment {
    pub(super) fn new(world: &World, extension: &dyn Extension) -> Result<Self, SimError> {
        let scenario = world.get_scenario();
        let overrides: ReplicaOverrides = scenario
            .replica
            .clone()
            .try_into()
            .map_err(|error| ScenarioError::new("replica", error))?;
        let gateway_overrides: GatewayOverrides =
            scenario.gateway.clone().try_into().map_err(|error| {
                ScenarioError::new("gateway", format!("these settings need real time: {error}"))
            })?;
        let replicas = derive_replica_secrets(scenario);
        let mut deployment = Self {
            bundle: replicas[0].bundle.clone(),
            operator_key: derive_key(scenario, SignatureSuite::default(), "operator", 0),
            servers: Vec::new(),
        };
        let genesis = Genesis {
            trust_bundle: deployment.bundle.clone(),
            operators: vec![Operator {
                name: "admin".into(),
                public_key: deployment.operator_key.get_public_key().clone(),
                role: Role::Administrator,
                limits: Default::default(),
            }],
            approval_threshold: 1,
            rules_version: RulesVersion::LATEST,
            gateway_keys: deployment.add_gateways(scenario, &gateway_overrides),
            sites: scenario.sites.iter().map(define_site).collect(),
        };
        for secrets in replicas {
            let (endpoint, hook) = (
                Endpoint::Replica(secrets.id.0),
                extension.create_replica_hook(world, &secrets),
            );
            let replica = VirtualReplica::new(secrets, &genesis, overrides.attestation, hook)?;
            deployment.servers.push((endpoint, Box::new(replica)));
        }
        Ok(deployment)
    }

    fn add_gateways(
        &mut self,
        scenario: &Scenario,
        overrides: &GatewayOverrides,
    ) -> Vec<GatewayKey> {
        let mut keys = Vec::new();
        for (site, name) in scenario.list_site_names().into_iter().enumerate() {
            let site_id = SiteId::from_name(name);
            let addresses = list_gateway_addresses(scenario, site);
            let targets = overrides
                .forwarding_addresses
                .as_ref()
                .unwrap_or(&addresses);
            for (index, &address) in addresses.iter().enumerate() {
                let endpoint = Endpoint::Gateway { site, index };
                let mut gateway =
                    VirtualGateway::new(site_id, address, targets.clone(), self.bundle.clone());
                gateway.processor = Processor::new(scenario, site, index);
                gateway.multicast_group = overrides.multicast_group;
                self.servers.push((endpoint, Box::new(gateway)));
                keys.push(GatewayKey {
                    site_id,
                    name: format!("gateway-{site}-{index}"),
                    fingerprint: endpoint.compute_key_hash(),
                });
            }
        }
        keys
    }
}

fn derive_replica_secrets(scenario: &Scenario) -> Vec<ReplicaSecrets> {
    let suite = scenario.cluster.suite;
    let keys: Vec<_> = (0..scenario.cluster.replica_count)
        .map(|index| {
            [
                ("identity", SignatureSuite::MlDsa44),
                ("attestation", suite),
            ]
            .map(|(role, suite)| derive_key(scenario, suite, role, index))
        })
        .collect();
    let replicas = keys.iter().map(|[identity, attestation]| ReplicaKeys {
        identity_key: identity.get_public_key().clone(),
        attestation_key: attestation.get_public_key().clone(),
    });
    let bundle = TrustBundle {
        cluster: ClusterId(Digest::compute("simulated cluster", &scenario.seed).get_prefix()),
        epoch: Epoch(0),
        suite,
        timing: scenario.timing,
        replicas: replicas.collect(),
    };
    let members = bundle.iter_replica_ids().zip(keys);
    members
        .map(|(id, [identity_key, attestation_key])| ReplicaSecrets {
            id,
            bundle: bundle.clone(),
            identity_key,
            attestation_key,
        })
        .collect()
}

fn derive_key(scenario: &Scenario, suite: SignatureSuite, role: &str, index: u8) -> SigningKey {
    let seed = Digest::compute("simulated signing key", &(scenario.seed, role, index));
    SigningKey::from_seed(suite, seed.0)
}
