//! Reads join requests from untrusted gateways, and keeps those that a token's secret authenticates.

use std::collections::BTreeMap;
use std::iter::repeat;
use std::time::Duration;

use qlease_config::HostAddress;
use qlease_core::join::{JoinQuery, JoinRequest, JoinRequestList, JoinSecret};
use qlease_core::{Digest, RobotId};

use super::JoinError;
use crate::Client;
use crate::site_status::UNCONFIRMED_KEY_MESSAGE;

/// Equals the time for which a gateway serves one connection.
const GATEWAY_TIMEOUT: Duration = Duration::from_secs(5);

/// The authentic requests of all gateways.
#[derive(Default)]
pub(super) struct VerifiedRequests {
    /// The lowest reported age in seconds, by robot ID and key hash.
    pub(super) ages: BTreeMap<(RobotId, Digest), u32>,
    pub(super) warnings: Vec<String>,
}

impl Client {
    /// Fails only if no gateway answers.
    pub(super) async fn fetch_join_requests(
        &self,
        gateways: &[HostAddress],
        secret: &JoinSecret,
    ) -> Result<VerifiedRequests, JoinError> {
        let query = JoinQuery::ListRequests(secret.compute_token_id());
        let results = self.call_gateways(gateways, &query, GATEWAY_TIMEOUT).await;
        let (mut verified, mut has_answer) = (VerifiedRequests::default(), false);
        let results = gateways
            .iter()
            .zip(results)
            .flat_map(|(address, results)| repeat(address).zip(results));
        for (address, result) in results {
            let result = result.and_then(|response| match response {
                JoinRequestList::Requests(requests) => Ok(requests),
                JoinRequestList::Withheld => Err(UNCONFIRMED_KEY_MESSAGE.into()),
            });
            has_answer |= result.is_ok();
            match result {
                Ok(requests) => verified.add_requests(address, secret, requests),
                Err(error) => verified
                    .warnings
                    .push(format!("gateway {address}: {error}")),
            }
        }
        if !has_answer {
            return Err(JoinError::GatewaysUnavailable(verified.warnings.join("; ")));
        }
        Ok(verified)
    }
}

impl VerifiedRequests {
    fn add_requests(
        &mut self,
        gateway: &HostAddress,
        secret: &JoinSecret,
        mut requests: Vec<(JoinRequest, u32)>,
    ) {
        let forged_count = requests
            .extract_if(.., |(request, _)| !secret.verify_request(request))
            .count();
        if forged_count > 0 {
            self.warnings.push(format!(
                "gateway {gateway}: ignored requests that were forged or altered (count: {forged_count})"
            ));
        }
        for (JoinRequest { claim, .. }, age_s) in requests {
            let lowest_age_s = self
                .ages
                .entry((claim.robot, claim.key_hash))
                .or_insert(age_s);
            *lowest_age_s = age_s.min(*lowest_age_s);
        }
    }
}
