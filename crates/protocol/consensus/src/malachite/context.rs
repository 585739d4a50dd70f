//! Implementations of the traits that Malachite is generic over.

use std::convert::Infallible;
use std::fmt;
use std::sync::Arc;

use malachite_types::{self as types, LinearTimeouts, NilOrVal, Round, SignedExtension, VoteType};
use qlease_core::{Digest, Height, ReplicaId};

use super::to_round_number;
use crate::{Block, Tip, ValidatorSet};

/// The context of one height.
#[derive(Clone, Debug)]
pub(crate) struct Context {
    pub(crate) tip: Tip,
    pub(crate) validators: ValidatorSet,
}

impl Context {
    pub(crate) fn list_addresses(&self) -> AddressList {
        AddressList(self.validators.iter_replica_ids().map(Address).collect())
    }
}

impl types::Context for Context {
    type Address = Address;
    type Height = CoreHeight;
    type ProposalPart = Unused;
    type Proposal = Proposal;
    type Validator = Address;
    type ValidatorSet = AddressList;
    type Timeouts = LinearTimeouts;
    type Value = BlockValue;
    type Vote = Vote;
    type Extension = ();
    type SigningScheme = Unused;

    fn select_proposer<'a>(
        &self,
        addresses: &'a AddressList,
        _: CoreHeight,
        round: Round,
    ) -> &'a Address {
        let proposer = self
            .validators
            .select_proposer(&self.tip, to_round_number(round));
        &addresses.0[usize::from(proposer.0)]
    }

    fn new_proposal(
        &self,
        height: CoreHeight,
        round: Round,
        value: BlockValue,
        polka_round: Round,
        address: Address,
    ) -> Proposal {
        Proposal {
            height,
            round,
            value,
            polka_round,
            address,
        }
    }

    fn new_prevote(
        &self,
        height: CoreHeight,
        round: Round,
        value: NilOrVal<Digest>,
        address: Address,
    ) -> Vote {
        Vote {
            vote_type: VoteType::Prevote,
            height,
            round,
            value,
            address,
        }
    }

    fn new_precommit(
        &self,
        height: CoreHeight,
        round: Round,
        value: NilOrVal<Digest>,
        address: Address,
    ) -> Vote {
        Vote {
            vote_type: VoteType::Precommit,
            height,
            round,
            value,
            address,
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct CoreHeight(pub(crate) Height);

impl fmt::Display for CoreHeight {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

impl types::Height for CoreHeight {
    const ZERO: Self = Self(Height(0));
    const INITIAL: Self = Self(Height(1));

    fn increment_by(&self, count: u64) -> Self {
        Self(Height(self.as_u64() + count))
    }

    fn decrement_by(&self, count: u64) -> Option<Self> {
        self.as_u64().checked_sub(count).map(Height).map(Self)
    }

    fn as_u64(&self) -> u64 {
        self.0.0
    }
}

/// A validator, which is also its own address.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Address(pub(crate) ReplicaId);

impl fmt::Display for Address {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

impl types::Address for Address {}

impl types::Validator<Context> for Address {
    fn address(&self) -> &Self {
        self
    }

    fn public_key(&self) -> &() {
        &()
    }

    fn voting_power(&self) -> u64 {
        1
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct AddressList(Arc<[Address]>);

impl types::ValidatorSet<Context> for AddressList {
    fn count(&self) -> usize {
        self.0.len()
    }

    fn total_voting_power(&self) -> u64 {
        self.0.len() as u64
    }

    fn get_by_address(&self, address: &Address) -> Option<&Address> {
        self.0.get(usize::from(address.0.0))
    }

    fn get_by_index(&self, index: usize) -> Option<&Address> {
        self.0.get(index)
    }
}

/// A block with its digest, so that the payload is hashed once and never copied.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct BlockValue {
    pub(crate) digest: Digest,
    pub(crate) block: Arc<Block>,
}

impl types::Value for BlockValue {
    type Id = Digest;

    fn id(&self) -> Digest {
        self.digest
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Proposal {
    pub(crate) height: CoreHeight,
    pub(crate) round: Round,
    pub(crate) value: BlockValue,
    pub(crate) polka_round: Round,
    pub(crate) address: Address,
}

impl types::Proposal<Context> for Proposal {
    fn height(&self) -> CoreHeight {
        self.height
    }

    fn round(&self) -> Round {
        self.round
    }

    fn value(&self) -> &BlockValue {
        &self.value
    }

    fn take_value(self) -> BlockValue {
        self.value
    }

    fn pol_round(&self) -> Round {
        self.polka_round
    }

    fn validator_address(&self) -> &Address {
        &self.address
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Vote {
    pub(crate) vote_type: VoteType,
    pub(crate) height: CoreHeight,
    pub(crate) round: Round,
    pub(crate) value: NilOrVal<Digest>,
    pub(crate) address: Address,
}

impl types::Vote<Context> for Vote {
    fn height(&self) -> CoreHeight {
        self.height
    }

    fn round(&self) -> Round {
        self.round
    }

    fn value(&self) -> &NilOrVal<Digest> {
        &self.value
    }

    fn take_value(self) -> NilOrVal<Digest> {
        self.value
    }

    fn vote_type(&self) -> VoteType {
        self.vote_type
    }

    fn validator_address(&self) -> &Address {
        &self.address
    }

    fn extension(&self) -> Option<&SignedExtension<Context>> {
        None
    }

    fn take_extension(&mut self) -> Option<SignedExtension<Context>> {
        None
    }

    fn extend(self, _: SignedExtension<Context>) -> Self {
        self
    }
}

/// The type of the features that the host does not use: streamed proposals and signatures.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Unused {}

impl types::ProposalPart<Context> for Unused {
    fn is_first(&self) -> bool {
        match *self {}
    }

    fn is_last(&self) -> bool {
        match *self {}
    }
}

impl types::SigningScheme for Unused {
    type DecodingError = Infallible;
    type Signature = ();
    type PublicKey = ();
    type PrivateKey = ();

    fn decode_signature(_: &[u8]) -> Result<(), Infallible> {
        Ok(())
    }

    fn encode_signature((): &()) -> Vec<u8> {
        Vec::new()
    }

    fn decode_public_key(_: &[u8]) -> Result<(), Infallible> {
        Ok(())
    }

    fn encode_public_key((): &()) -> Vec<u8> {
        Vec::new()
    }
}
