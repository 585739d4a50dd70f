//! The directory, the zone table, the map and the epoch preview, as robots download them.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use borsh::BorshSerialize;
use qlease_core::directory::{GatewayDirectory, SignedDirectory};
use qlease_core::epoch_preview::{EpochPreview, PreviewTag};
use qlease_core::radio::{DocumentQuery, ObjectId};
use qlease_core::site_map::SiteMap;
use qlease_core::zone_names::ZoneTable;
use qlease_core::{Digest, codec};

/// A document that the replicas' answers authenticate.
#[derive(Debug)]
pub(crate) enum Document {
    Directory(SignedDirectory),
    ZoneTable(ZoneTable),
    SiteMap(Digest, SiteMap),
    /// Nothing authenticates its closings. `None` removes it.
    EpochPreview(Option<EpochPreview>),
}

#[derive(Debug)]
pub(crate) struct EncodedDocument {
    pub(crate) object_id: ObjectId,
    pub(crate) bytes: Vec<u8>,
}

impl EncodedDocument {
    fn new(document: &impl BorshSerialize) -> Self {
        let bytes = codec::encode(document);
        let digest = Digest::compute("qlease/document-id", &bytes);
        Self {
            object_id: ObjectId::from_le_bytes(digest.get_prefix()),
            bytes,
        }
    }
}

#[derive(Debug, Default)]
pub(crate) struct Documents {
    /// The content of `signed_directory`.
    pub(crate) directory: Arc<GatewayDirectory>,
    signed_directory: Option<EncodedDocument>,
    /// With its zone count.
    zone_table: Option<(usize, EncodedDocument)>,
    site_map: Option<(Digest, EncodedDocument)>,
    epoch_preview: Option<(PreviewTag, EncodedDocument)>,
    missing_zone_request_count: AtomicU64,
}

impl Documents {
    pub(crate) fn find_document(&self, query: DocumentQuery) -> Option<&EncodedDocument> {
        match query {
            DocumentQuery::Directory => self.signed_directory.as_ref(),
            DocumentQuery::ZoneTable { zone_count_min } => match &self.zone_table {
                Some((zone_count, table)) if *zone_count >= zone_count_min.into() => Some(table),
                _ => {
                    self.missing_zone_request_count
                        .fetch_add(1, Ordering::Relaxed);
                    None
                }
            },
            DocumentQuery::EpochPreview(held_tag) => {
                let (tag, preview) = self.epoch_preview.as_ref()?;
                tag.supersedes(held_tag).then_some(preview)
            }
            DocumentQuery::MoveDocument(_) => None,
            DocumentQuery::SiteMap(hash) => {
                let (held_hash, map) = self.site_map.as_ref()?;
                (*held_hash == hash).then_some(map)
            }
        }
    }

    /// Returns how often robots have asked for more zones than the table has.
    pub(crate) fn get_missing_zone_request_count(&self) -> u64 {
        self.missing_zone_request_count.load(Ordering::Relaxed)
    }

    pub(super) fn insert_document(&mut self, document: Document) {
        match document {
            Document::Directory(signed) if signed.directory.version < self.directory.version => {}
            Document::Directory(signed) => {
                self.signed_directory = Some(EncodedDocument::new(&signed));
                self.directory = Arc::new(signed.directory);
            }
            Document::ZoneTable(table) => {
                self.zone_table = Some((table.names.count_names(), EncodedDocument::new(&table)))
            }
            Document::EpochPreview(preview) => {
                self.epoch_preview =
                    preview.map(|preview| (preview.compute_tag(), EncodedDocument::new(&preview)))
            }
            Document::SiteMap(hash, map) => {
                self.site_map = Some((hash, EncodedDocument::new(&map)))
            }
        }
    }
}
