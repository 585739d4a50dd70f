//! What the agent needs to download the site's documents.

use alloc::sync::Arc;
use core::net::SocketAddr;

use qlease_core::epoch_preview::EpochPreview;
use qlease_core::exposure::CONTACT_REPORT_INTERVAL;
use qlease_core::radio::Query;
use qlease_core::radio::{DocumentQuery, FragmentSize, Request, Selection};
use qlease_core::session::SessionRequest;
use qlease_core::{MonotonicTime, SitePolicy};

use crate::{Robot, TrafficClass};

impl Robot {
    /// Returns the site's policy in the newest lease, which may have expired.
    pub fn get_site_policy(&self) -> Option<&SitePolicy> {
        self.renewal.get_site_policy()
    }

    /// Returns the highest version of the gateway directory that any gateway claims to have, or `None` unless
    /// one has acknowledged the latest contact report.
    pub fn get_directory_version(&self, now: MonotonicTime) -> Option<u64> {
        let claims = self
            .renewal
            .channel
            .links
            .iter()
            .filter_map(|link| link.directory_claim);
        let recent = claims.filter(|(time, _)| now < *time + CONTACT_REPORT_INTERVAL * 7 / 6);
        recent.map(|(_, version)| version).max()
    }

    /// Sets the unverified preview of the next key rotation, which then costs about 200 bytes.
    pub fn set_epoch_preview(&mut self, preview: Arc<EpochPreview>) {
        self.renewal.set_epoch_preview(preview);
    }

    /// Asks `gateway` for fragments of a document, if the robot has a session there. That gives the
    /// request the robot's own rate limit. The caller handles the replies that have `request_id`.
    pub fn request_document(
        &mut self,
        gateway: SocketAddr,
        request_id: u32,
        query: DocumentQuery,
        selection: Selection,
    ) {
        let channel = &mut self.renewal.channel;
        if let Some(link) = channel
            .links
            .iter_mut()
            .find(|link| link.has_address(gateway))
        {
            let request = Request {
                request_id,
                cookie: link.cookie,
                site: channel.site,
                epoch: channel.epoch,
                query: Query::Document(query),
                selection,
                fragment_size: FragmentSize::Small,
            };
            let request = SessionRequest::Object(request);
            link.send_in_session(&mut self.outbox, &request, TrafficClass::Control);
        }
    }
}
