//! Writes every unicast frame with its content to `fleet.frame_log_file`, as JSON Lines.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::net::SocketAddr;
use std::path::Path;
use std::sync::Mutex;

use borsh::BorshSerialize;
use qlease_core::DatagramType;
use qlease_core::session::{
    Delivery, DeliveryItem, SessionReply, SessionRequest, Sync, SyncItem, SyncKind,
    decode_unverified_reply, decode_unverified_request,
};
use serde::Serialize;

use crate::world::RobotIndex;

pub(super) struct FrameLog(Mutex<BufWriter<File>>);

#[derive(Serialize)]
pub(super) struct FrameRecord {
    pub(super) time_s: f64,
    pub(super) robot: RobotIndex,
    pub(super) remote: SocketAddr,
    pub(super) is_outbound: bool,
    /// The UDP payload's size in bytes.
    pub(super) size: usize,
    /// 0 for a frame that was dropped before its transmission.
    pub(super) own_airtime_us: u64,
    pub(super) is_lost: bool,
    #[serde(flatten)]
    pub(super) content: Content,
}

#[derive(Default, Serialize)]
pub(super) struct Content {
    kind: String,
    /// The bytes of each type of item.
    parts: BTreeMap<String, usize>,
}

impl FrameLog {
    pub(super) fn create(path: &Path) -> io::Result<Self> {
        let file = File::create(path).map_err(|error| {
            let message = format!("cannot create frame_log_file {}: {error}", path.display());
            io::Error::new(error.kind(), message)
        })?;
        Ok(Self(Mutex::new(BufWriter::new(file))))
    }

    pub(super) fn write_record(&self, record: &FrameRecord) {
        let mut writer = self.0.lock().expect("no writer panics");
        let result = serde_json::to_writer(&mut *writer, record).map_err(io::Error::from);
        if let Err(error) = result.and_then(|()| writeln!(writer)) {
            tracing::error!(%error, "cannot write to frame_log_file");
        }
    }
}

impl Content {
    pub(super) fn from_datagram(datagram: &[u8]) -> Self {
        if let Ok((_, request)) = decode_unverified_request(datagram) {
            return match request {
                SessionRequest::Sync(sync) => Self::from_sync(&sync),
                SessionRequest::Object(_) => Self::from_kind("Request"),
                SessionRequest::Contacts(_) => Self::from_kind("Contacts"),
            };
        }
        match (
            decode_unverified_reply(datagram),
            DatagramType::read(datagram),
        ) {
            (Ok(SessionReply::Delivery(delivery)), _) => Self::from_delivery(&delivery),
            (Ok(SessionReply::ContactsStored { .. }), _) => Self::from_kind("ContactsStored"),
            (Err(_), Some(datagram_type)) => Self::from_kind(&format!("{datagram_type:?}")),
            (Err(_), None) => Self::from_kind("Invalid"),
        }
    }

    fn from_kind(kind: &str) -> Self {
        Self {
            kind: kind.to_owned(),
            ..Self::default()
        }
    }

    fn from_sync(sync: &Sync) -> Self {
        let mut content = Self::from_kind(match sync.kind {
            SyncKind::Extra if sync.proofs.is_none() && sync.items.is_empty() => "EmptySync",
            SyncKind::Extra => "ExtraSync",
            SyncKind::Poll => "Poll",
            SyncKind::Scheduled => "ScheduledSync",
            SyncKind::Retry { .. } => "Retry",
        });
        sync.lease
            .iter()
            .for_each(|lease| content.add_part("lease query", lease));
        sync.report
            .iter()
            .for_each(|report| content.add_part("status", report));
        for item in sync.proofs.iter().flat_map(|tagged| &tagged.set.proofs) {
            content.add_part(&format!("proof {:?}", item.proof.kind), item);
        }
        for item in &sync.items {
            let name = match item {
                SyncItem::Exchange { .. } => "key exchange",
                SyncItem::LookUp(_) => "lookup",
                SyncItem::Table(_) => "table",
                _ => "other",
            };
            content.add_part(name, item);
        }
        content
    }

    fn from_delivery(delivery: &Delivery) -> Self {
        let mut content = Self::from_kind("Push");
        for item in &delivery.items {
            let name = match item {
                DeliveryItem::Proof(delivered) => &format!("proof {:?}", delivered.proof.kind),
                DeliveryItem::Exchange { .. } => "key exchange",
                DeliveryItem::Grant(_) => "grant",
                DeliveryItem::Removed { .. } => "notice",
                DeliveryItem::Summary(_) => "summary",
                DeliveryItem::Refusal(_) => "refusal",
                DeliveryItem::Table(_) => "table",
                _ => "other",
            };
            content.add_part(name, item);
            if let DeliveryItem::Summary(summary) = item {
                let size = summary.last_fragment.len();
                content
                    .parts
                    .entry(name.to_owned())
                    .and_modify(|total| *total -= size);
                content.parts.insert("inline fragment".to_owned(), size);
            }
            if matches!(item, DeliveryItem::Summary(_) | DeliveryItem::Refusal(_)) {
                "Reply".clone_into(&mut content.kind);
            }
        }
        content
    }

    fn add_part(&mut self, name: &str, part: &impl BorshSerialize) {
        *self.parts.entry(name.to_owned()).or_default() += borsh::object_length(part).unwrap_or(0);
    }
}
