//! What a Byzantine gateway forwards to the other gateways.

use std::collections::VecDeque;
use std::net::SocketAddr;

use qlease_core::session::{
    ForwardingBuffer, SessionKey, SessionRequest, decode_unverified_request, find_forwarded_bytes,
};
use qlease_fixtures::mutate_bytes;
use rand::RngExt;
use rand::rngs::StdRng;

use super::{GatewayOutput, decode_sync};

/// The most earlier proof sets that are kept for replay: several lifetimes of a proof.
const RECORDED_SET_COUNT_MAX: usize = 32;

/// Returns the sync in `datagram` without the tags with which a correct gateway would forward it.
pub(super) fn remove_forwarding_tags(key: &SessionKey, datagram: &[u8]) -> Option<Vec<u8>> {
    let (header, SessionRequest::Sync(mut sync)) = decode_unverified_request(datagram).ok()? else {
        return None;
    };
    sync.proofs.as_mut()?.tags.clear();
    Some(key.encode_request(header, &SessionRequest::Sync(sync)))
}

pub(super) struct FalseForwarder {
    other_gateways: Vec<SocketAddr>,
    recorded_sets: VecDeque<Vec<u8>>,
}

impl FalseForwarder {
    pub(super) fn new(other_gateways: Vec<SocketAddr>) -> Self {
        Self {
            other_gateways,
            recorded_sets: VecDeque::new(),
        }
    }

    /// Forwards the proof set of `datagram` damaged and intact, and an earlier one. Returns whether it has a set.
    pub(super) fn forward_copies(
        &mut self,
        datagram: &[u8],
        rng: &mut StdRng,
        output: &mut GatewayOutput,
    ) -> bool {
        let Some(tagged) = decode_sync(datagram).and_then(|sync| sync.proofs) else {
            return false;
        };
        let bytes = find_forwarded_bytes(datagram, &tagged);
        self.recorded_sets.truncate(RECORDED_SET_COUNT_MAX - 1);
        self.recorded_sets.push_front(bytes.to_vec());
        let earlier = &self.recorded_sets[rng.random_range(..self.recorded_sets.len())];
        let (mut buffer, mut forwarding) = (ForwardingBuffer::default(), Vec::new());
        for copy in [&mutate_bytes(bytes, rng), earlier, bytes] {
            buffer.push_copy(copy);
        }
        buffer.encode(rng.random(), &mut forwarding);
        for datagram in forwarding.chunks(qlease_core::radio::DATAGRAM_SIZE_MAX) {
            let sends = self
                .other_gateways
                .iter()
                .map(|&gateway| (gateway, datagram.to_vec()));
            output.sends.extend(sends);
        }
        true
    }
}
