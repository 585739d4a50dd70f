//! The scripted operator and gateway. The gateway verifies every attestation that it receives.

use qlease_core::feed::{FeedMessage, FeedRequest};
use qlease_core::{Digest, Epoch, SiteId, VerifiedAttestation, WallTime};
use qlease_fixtures::sign_command;
use qlease_registry::{ClientRequest, ClientResponse, Command, Request, SignedDecision};
use qlease_replica::{ClientId, ConnectionId, LinkId};

use super::{ALL, ReplicaCluster};
use crate::process::{Input, decode_frame};

const GATEWAY_CONNECTION: ConnectionId = ConnectionId(0);

/// What one replica has sent to gateways and operators.
#[derive(Default)]
pub struct ReplicaOutput {
    /// Each attestation and extension, with the true time at which it was sent.
    pub attestations: Vec<(WallTime, VerifiedAttestation)>,
    /// The same for the values of replaced headers.
    pub overlap_attestations: Vec<(WallTime, VerifiedAttestation)>,
    /// The next epoch of each closing that the gateway received.
    pub closing_epochs: Vec<Epoch>,
    /// The gateway's other messages, except changes to a new epoch.
    pub other_feed_messages: Vec<FeedMessage>,
    /// What further subscribers received, with the fingerprint of each one's key.
    pub subscriber_messages: Vec<(Digest, FeedMessage)>,
    /// Each response to an operator, with the true time at which it was sent.
    pub responses: Vec<(WallTime, ClientResponse)>,
}

impl ReplicaCluster {
    /// Signs `command` with `operator_key` and a new request ID.
    pub fn sign_command(&mut self, command: Command) -> SignedDecision {
        let id = self.allocate_id();
        sign_command(
            &self.bundle,
            &self.operator_key,
            id,
            self.get_time(),
            command,
        )
    }

    /// Sends `request` to the running nodes among `indexes`, and returns its ID.
    pub fn send_request(&mut self, indexes: &[usize], request: Request) -> u64 {
        let key_hash = self.operator_key.get_public_key().compute_fingerprint();
        let request = ClientRequest {
            id: self.allocate_id(),
            request,
        };
        for &index in indexes {
            self.deliver_message(
                index,
                LinkId::Client(ClientId {
                    connection: ConnectionId(1),
                    key_hash,
                }),
                &request,
            );
        }
        request.id
    }

    /// Signs `command`, submits it to `indexes`, and returns the ID of the request.
    pub fn submit_command(&mut self, indexes: &[usize], command: Command) -> u64 {
        let signed = self.sign_command(command);
        self.send_request(indexes, Request::Submit(signed))
    }

    /// Submits `command` to all nodes and waits for a quorum of receipts.
    pub fn decide_command(&mut self, command: Command) {
        let id = self.submit_command(&ALL, command);
        self.wait_until(|cluster| cluster.list_receipt_times(id).len() >= 5);
    }

    /// Sends `request` from the gateway to the replica `index`.
    pub fn send_feed_request(&mut self, index: usize, request: FeedRequest) {
        self.deliver_message(index, self.get_gateway_link(), &request);
    }

    /// Closes the gateway's connections. Its next requests use the key of `site`.
    pub fn reconnect_gateway(&mut self, site: SiteId) {
        for index in ALL {
            let peer = self.connect_client(index, self.get_gateway_link());
            self.run_step(index, Input::Disconnected(peer));
        }
        self.gateway_site = site;
    }

    pub(super) fn record_frame(&mut self, index: usize, link: LinkId, frame: &[u8]) {
        let output = &mut self.outputs[index];
        let LinkId::Gateway(subscriber) = link else {
            let response = decode_frame(frame).expect("the core encodes valid responses");
            return output.responses.push((self.event_loop.now, response));
        };
        let message = decode_frame(frame).expect("the core encodes valid feed messages");
        if subscriber.connection == GATEWAY_CONNECTION {
            self.handle_feed_message(index, message);
        } else {
            output
                .subscriber_messages
                .push((subscriber.key_hash, message));
        }
    }

    fn get_gateway_link(&self) -> LinkId {
        LinkId::Gateway(ClientId {
            connection: GATEWAY_CONNECTION,
            key_hash: compute_gateway_key_hash(self.gateway_site),
        })
    }

    fn handle_feed_message(&mut self, index: usize, message: FeedMessage) {
        let output = &mut self.outputs[index];
        match message {
            FeedMessage::Attestation {
                header_hash,
                attestation,
            } => {
                let bundle = self.replicas[index].get_bundle();
                output.attestations.push((
                    self.event_loop.now,
                    attestation
                        .verify(bundle, header_hash)
                        .expect("the attestation is valid"),
                ));
            }
            FeedMessage::Extension(extension) => {
                let mut attestation = output
                    .attestations
                    .last()
                    .expect("an attestation precedes its extension")
                    .1;
                attestation
                    .apply_extension(extension)
                    .expect("the extension is valid");
                output.attestations.push((self.event_loop.now, attestation));
            }
            FeedMessage::OverlapExtension(_, extension) => {
                let mut attestations = output.attestations.iter().rev();
                let attestation = attestations.find_map(|&(_, mut attestation)| {
                    attestation.apply_extension(extension).ok()?;
                    (attestation.get_extension() == Some(extension)).then_some(attestation)
                });
                output.overlap_attestations.push((
                    self.event_loop.now,
                    attestation.expect("the extension is valid"),
                ));
            }
            FeedMessage::CurrentEpoch(epoch) => {
                for closed_epoch in (self.bundle.epoch.0..epoch.0).map(Epoch) {
                    self.send_feed_request(index, FeedRequest::GetEpochChange(closed_epoch));
                }
            }
            FeedMessage::EpochChange(change) => {
                if change.next_bundle.epoch == self.bundle.epoch.next() {
                    let bundle = change
                        .verify(&self.bundle)
                        .expect("the epoch change is valid");
                    self.bundle = bundle.clone();
                }
            }
            FeedMessage::NextBundle { outline, closing } => {
                output.closing_epochs.extend(closing.map(|_| outline.epoch));
            }
            message => output.other_feed_messages.push(message),
        }
    }
}

pub(super) fn compute_gateway_key_hash(site: SiteId) -> Digest {
    Digest::compute("gateway", &site)
}
