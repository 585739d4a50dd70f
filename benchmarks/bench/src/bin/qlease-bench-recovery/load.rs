//! Feed subscriptions for the sites whose gateways do not run, so that replicas attest every site.

use qlease_cluster::{LocalCluster, Node};
use qlease_core::feed::{FEED_MESSAGE_SIZE_MAX, FeedRequest};
use qlease_core::{Digest, SignatureSuite, SigningKey, SiteId, codec};
use qlease_net::{Endpoint, Identity, Link, LinkConfig, LinkEvent, Protocol, ServerKey};

/// Derives the gateway key with which [`subscribe_to_site`] reads `site`.
pub(crate) fn derive_subscriber_key(site: SiteId) -> SigningKey {
    SigningKey::from_seed(
        SignatureSuite::MlDsa44,
        Digest::compute("subscriber", &site).0,
    )
}

/// Subscribes to `site` on every replica, and discards the messages.
pub(crate) fn subscribe_to_site(cluster: &LocalCluster, site: SiteId) {
    let bundle = cluster.get_trust_bundle();
    let request = codec::encode(&FeedRequest::Subscribe { site });
    let (sender, mut events) = tokio::sync::mpsc::channel(64);
    let links = bundle.iter_replica_ids().map(|id| {
        let config = LinkConfig {
            endpoint: Endpoint {
                address: cluster.get_address(Node::Replica(id.0)).to_string(),
                protocol: Protocol::Feed,
                server_key: ServerKey::Unverified,
                identity: Identity::new(&derive_subscriber_key(site)).ok(),
            },
            max_frame_bytes: FEED_MESSAGE_SIZE_MAX,
            max_queue_bytes: 4096,
        };
        Link::spawn(config, usize::from(id.0), sender.clone())
    });
    let links: Vec<_> = links.collect();
    tokio::spawn(async move {
        while let Some((index, event)) = events.recv().await {
            if !matches!(event, LinkEvent::Frame(_)) {
                links[index].try_send(request.clone().into()).ok();
            }
        }
    });
}
