//! Lease types, wire formats and offline verification.
//!
//! A [`Lease`] is a [`Grant`], a [`MerkleProof`] of that grant under a [`SiteHeader`], and a
//! [`Certificate`] in which a quorum of replicas attests the header. [`Lease::verify`] checks it
//! against a [`TrustBundle`] without any I/O. Rule numbers (R1 to R16) refer to
//! `docs/protocol/rules.md`.
//!
//! The crate reads no clock and opens no socket or file. Without the `std` feature it needs only
//! `alloc`, and verifies but does not sign.

#![cfg_attr(not(feature = "std"), no_std)]

extern crate alloc;

pub mod attestation;
pub mod backoff;
pub mod bundle;
pub mod certificate;
pub mod chain;
pub mod codec;
pub mod datagram_type;
pub mod delay_window;
pub mod digest;
pub mod directory;
pub mod discovery;
pub mod epoch;
pub mod epoch_preview;
pub mod error;
pub mod exposure;
pub mod feed;
#[cfg(feature = "fixtures")]
pub mod fixtures;
pub mod floor_plan;
mod fn_dsa;
pub mod grant;
pub mod grant_table;
pub mod grant_terms;
pub mod header;
pub mod id;
pub mod itinerary;
pub mod join;
pub mod lease;
pub mod merkle;
pub mod pose;
pub mod quorum_time;
pub mod radio;
pub mod rate_limit;
pub mod session;
pub mod signature;
#[cfg(feature = "std")]
pub mod signature_cache;
#[cfg(feature = "std")]
pub mod signing_key;
mod simulated_signature;
pub mod site_map;
pub mod site_policy;
pub mod status;
pub mod time;
pub mod timing;
pub mod zone_names;

pub use attestation::{Attestation, AttestationStatement, VerifiedAttestation};
pub use backoff::{AttemptTimer, Backoff};
pub use bundle::{ReplicaKeys, TrustBundle};
pub use certificate::{Certificate, CertificateEntry, VerifiedCertificate};
pub use chain::{ChainCommitment, ChainExtension, ChainId, HashChain};
pub use datagram_type::DatagramType;
pub use digest::Digest;
pub use epoch::{Closing, ClosingStatement, EpochChange};
pub use error::VerifyError;
pub use grant::{Grant, ZoneSet};
pub use grant_table::GrantTable;
pub use grant_terms::{Admission, GrantTerms};
pub use header::{RemovalSet, SiteHeader};
pub use id::{
    ClusterId, Epoch, GrantIndex, Height, ReplicaId, RobotId, SiteId, SiteVersion, ZoneId,
};
pub use lease::{Lease, VerifiedLease};
pub use merkle::{GrantTree, MerkleProof, MerkleTree};
pub use quorum_time::{SignedTime, TimeCertificate, TimeNonce, TimeStatement};
pub use signature::{PublicKey, Signature, SignatureSuite, Statement};
#[cfg(feature = "std")]
pub use signing_key::SigningKey;
pub use site_policy::SitePolicy;
pub use time::{ClockReading, MonotonicTime, WallTime};
pub use timing::Timing;
