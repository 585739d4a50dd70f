//! Verifies that a robot's cell has given it up to another, directly or through further cells (R14).

use borsh::BorshDeserialize;
use qlease_core::itinerary::{Departure, Hop, Itinerary, MOVE_DOCUMENT_SIZE_MAX, MoveCertificate};
use qlease_core::{ClusterId, Digest, EpochChange, RobotId, TrustBundle, VerifyError, codec};

use crate::cell_state::CellRecord;

/// The untrusted documents of an itinerary, and the robot's own knowledge.
pub(crate) trait ItinerarySource {
    /// Returns the document that has `hash`.
    async fn fetch_document(&mut self, hash: Digest) -> Option<Vec<u8>>;

    /// Returns the robot's last lease in `cluster`, if it had one.
    async fn find_record(&mut self, cluster: ClusterId) -> Result<Option<CellRecord>, String>;
}

/// Why a robot does not follow an itinerary.
#[derive(Debug, PartialEq, thiserror::Error)]
pub(crate) enum ItineraryError {
    #[error("document {0:.16} is unavailable or malformed")]
    Document(Digest),
    #[error("itinerary has no departure of the robot from cluster {0}")]
    NoDeparture(ClusterId),
    #[error(
        "departure at version {departure_version} precedes the grant of version {grant_version}"
    )]
    Replay {
        departure_version: u64,
        grant_version: u64,
    },
    #[error("bundle is not the one that the certificate names")]
    WrongBundle,
    #[error("itinerary does not end at cluster {0}")]
    WrongTarget(ClusterId),
    #[error(transparent)]
    Verify(#[from] VerifyError),
    #[error("{0}")]
    Storage(String),
}

/// Follows the itinerary with `hash` from the cluster of `bundle` to `target`. Returns the newest known
/// bundle of `target`, and the least version that the robot's grant there can have.
pub(crate) async fn verify_itinerary(
    source: &mut impl ItinerarySource,
    hash: Digest,
    robot_id: &RobotId,
    mut bundle: TrustBundle,
    target: ClusterId,
) -> Result<CellRecord, ItineraryError> {
    let itinerary: Itinerary = fetch_value(source, hash).await?;
    let mut arrival_version = 0;
    for _ in 0..=itinerary.hops.len() {
        let record = source.find_record(bundle.cluster).await;
        let record = record.map_err(ItineraryError::Storage)?;
        let grant_version = record.as_ref().map_or(0, |record| record.grant_version);
        let grant_version = grant_version.max(arrival_version);
        let leased_bundle = record.map(|record| record.bundle);
        if let Some(newer) = leased_bundle
            .as_ref()
            .filter(|leased| leased.epoch > bundle.epoch)
        {
            bundle.clone_from(newer);
        }
        if bundle.cluster == target {
            return Ok(CellRecord::new(bundle, grant_version));
        }
        let no_departure = ItineraryError::NoDeparture(bundle.cluster);
        let Some(hop) = itinerary.find_hop(bundle.cluster) else {
            return Err(no_departure);
        };
        let certificate: MoveCertificate = fetch_value(source, hop.certificate).await?;
        let mut robots = certificate.departures.robots.iter();
        let departure = robots.find(|departure| departure.robot_id == *robot_id);
        let &Departure {
            version: departure_version,
            target_version,
            ..
        } = departure.ok_or(no_departure)?;
        arrival_version = target_version;
        if departure_version <= grant_version {
            return Err(ItineraryError::Replay {
                departure_version,
                grant_version,
            });
        }
        // A running robot follows the replacements after its departure, which the signers may not survive.
        if leased_bundle.is_none_or(|leased| certificate.verify(&leased).is_err()) {
            verify_certificate(source, hop, &certificate, bundle).await?;
        }
        bundle = fetch_value(source, hop.target_bundle).await?;
        if bundle.compute_hash() != certificate.departures.target_bundle_hash
            || bundle.validate().is_err()
        {
            return Err(ItineraryError::WrongBundle);
        }
    }
    Err(ItineraryError::WrongTarget(target))
}

/// Verifies `certificate` with `bundle`, or with the first of its successors that has the signers.
async fn verify_certificate(
    source: &mut impl ItinerarySource,
    hop: &Hop,
    certificate: &MoveCertificate,
    mut bundle: TrustBundle,
) -> Result<(), ItineraryError> {
    while let Err(error) = certificate.verify(&bundle) {
        let mut changes = hop.epoch_changes.iter();
        let &(_, hash) = changes
            .find(|(epoch, _)| *epoch == bundle.epoch)
            .ok_or(error)?;
        let change: EpochChange = fetch_value(source, hash).await?;
        change.verify(&bundle)?;
        bundle = change.next_bundle;
    }
    Ok(())
}

async fn fetch_value<T: BorshDeserialize>(
    source: &mut impl ItinerarySource,
    hash: Digest,
) -> Result<T, ItineraryError> {
    let bytes = source.fetch_document(hash).await;
    let value = bytes.and_then(|bytes| codec::decode(&bytes, MOVE_DOCUMENT_SIZE_MAX).ok());
    value.ok_or(ItineraryError::Document(hash))
}

#[cfg(test)]
mod tests;
