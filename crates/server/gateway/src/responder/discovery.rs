//! Answers robots that ask to join or look for their site.

use qlease_core::discovery::{
    DiscoveryAnswer, DiscoveryQuery, DiscoveryReply, DiscoveryRequest, ItineraryResult,
    LookupResult,
};
use qlease_core::radio::{DATAGRAM_SIZE_MAX, Selection};
use qlease_core::{MonotonicTime, RobotId, codec};

use super::cookie::CookieStatus;
use super::reply::Reply;
use super::sources::SourceKey;
use super::{Outcome, Responder};
use crate::catalog::Catalog;
use crate::status_table::DiscoveryState;
use crate::{AddressPair, Outbox};

impl Responder {
    pub(super) fn handle_discovery_request(
        &mut self,
        now: MonotonicTime,
        catalog: &Catalog,
        destination: AddressPair,
        datagram: &[u8],
        outbox: &mut Outbox,
    ) -> Result<Outcome, Outcome> {
        let DiscoveryRequest {
            query,
            request_id,
            cookie,
        } = codec::decode(datagram, DATAGRAM_SIZE_MAX).map_err(|_| Outcome::Malformed)?;
        let reply = Reply {
            destination,
            source: SourceKey::Address(destination.remote),
            request_id,
            selection: Selection::All,
            fragment_size: Default::default(),
        };
        let cookie_status = self.check_cookie(now, reply, cookie, outbox)?;
        let is_charged = self.try_charge_robot(now, destination, &query);
        let serve = |responder: &mut Self, outbox: &mut Outbox| {
            if cookie_status == CookieStatus::Outdated {
                responder.send_cookie(now, reply, true, outbox);
            }
            let answer = responder.status_table.discovery.lock().answer_query(
                now,
                catalog,
                destination,
                query,
            );
            reply.send_message(&DiscoveryReply { answer, request_id }, outbox);
            Outcome::Status
        };
        if is_charged {
            return Ok(serve(self, outbox));
        }
        self.serve_within_limit(now, reply.source, 1, outbox, serve)
    }

    /// Charges `query` to a robot with a session from the IP address of `source`, if possible.
    fn try_charge_robot(
        &self,
        now: MonotonicTime,
        source: AddressPair,
        query: &DiscoveryQuery,
    ) -> bool {
        let robot = match query {
            DiscoveryQuery::LookUp(robot) | DiscoveryQuery::LookUpItinerary(robot) => robot,
            DiscoveryQuery::Join(request) => &request.claim.robot,
        };
        let has_session = self
            .status_table
            .sessions
            .has_source_ip(now, robot, source.remote.ip());
        let budgets = &mut self.status_table.discovery.lock().budgets;
        if has_session {
            budgets.set_address(now, robot, source.remote);
        }
        budgets.try_charge_replies(now, source.remote, 1)
    }
}

impl DiscoveryState {
    fn answer_query(
        &mut self,
        now: MonotonicTime,
        catalog: &Catalog,
        source: AddressPair,
        query: DiscoveryQuery,
    ) -> DiscoveryAnswer {
        let look_up_robot = |robot: &RobotId| LookupResult {
            key_hash: catalog.site.get_grant(robot).map(|grant| grant.key_hash),
            directory_version: catalog.documents.directory.version,
            cluster: catalog.epochs.get_current_bundle().cluster,
        };
        match query {
            DiscoveryQuery::LookUp(robot) => DiscoveryAnswer::Lookup(look_up_robot(&robot)),
            DiscoveryQuery::LookUpItinerary(robot) => DiscoveryAnswer::Itinerary(ItineraryResult {
                hash: (catalog.site.get_grant(&robot))
                    .and_then(|_| self.itineraries.request_hash(now, &robot)),
                site: self.itineraries.site_name.clone(),
            }),
            DiscoveryQuery::Join(request) => {
                let result = look_up_robot(&request.claim.robot);
                if result.key_hash == Some(request.claim.key_hash) {
                    self.join_table.remove_request(source.remote.ip(), &request);
                } else {
                    self.join_table
                        .insert_request(now, source.remote.ip(), request);
                }
                DiscoveryAnswer::Lookup(result)
            }
        }
    }
}
