//! Answers the challenge of equipment that has no network.

use std::net::SocketAddr;
use std::time::Duration;

use futures::FutureExt;
use futures::future::select_ok;
use qlease_clock::read_monotonic_time;
use qlease_core::radio::{Download, Query};
use qlease_core::{TimeCertificate, codec};
use qlease_detection::SCAN_AGE_MAX;
use qlease_robot::RobotKey;
use qlease_robot::holder::{AgedPose, HolderEvidence, MESSAGE_SIZE, compute_time_nonce};

use super::shared_agent::{SharedAgent, export_lease};
use crate::discovery::DiscoveryClient;
use crate::protocol::{ErrorCode, RequestError};

/// Less than the time for which a library waits for the agent.
const TIME_FETCH_TIMEOUT: Duration = Duration::from_millis(1500);

/// What the agent needs for a response, besides its lease and its pose.
pub(super) struct Holder {
    pub(super) key: RobotKey,
    pub(super) listen_address: SocketAddr,
}

impl Holder {
    pub(super) async fn answer_challenge(
        &self,
        agent: &SharedAgent,
        message: &[u8],
    ) -> Result<Vec<u8>, RequestError> {
        let message: &[u8; MESSAGE_SIZE] = message.try_into().map_err(|_| {
            let cause = format!(
                "message has {} bytes, expected {MESSAGE_SIZE}",
                message.len()
            );
            RequestError::new(ErrorCode::InvalidRequest, cause)
        })?;
        export_lease(&agent.lock().robot, read_monotonic_time())?;
        let gateways = Vec::from_iter(agent.lock().robot.iter_gateways());
        let fetches = gateways.iter().map(|&gateway| {
            self.fetch_time(agent, gateway, message)
                .map(|time| time.ok_or(()))
                .boxed()
        });
        let time = async {
            select_ok(fetches.chain([std::future::ready(Err(())).boxed()]))
                .await
                .ok()
                .map(|(time, _)| time)
        };
        let time = tokio::time::timeout(TIME_FETCH_TIMEOUT, time)
            .await
            .ok()
            .flatten();
        let time = time.ok_or_else(|| {
            RequestError::new(ErrorCode::NotReady, "no gateway has delivered quorum time")
        })?;
        let (agent, now) = (agent.lock(), read_monotonic_time());
        let evidence = HolderEvidence {
            lease: export_lease(&agent.robot, now)?,
            time,
            pose: (agent.robot.get_pose())
                .filter(|&(sample_time, _)| now < sample_time + SCAN_AGE_MAX)
                .map(|(sample_time, pose)| AgedPose::new(now, sample_time, pose)),
        };
        Ok(evidence.encode_response(&self.key, message))
    }

    async fn fetch_time(
        &self,
        agent: &SharedAgent,
        gateway: SocketAddr,
        message: &[u8; MESSAGE_SIZE],
    ) -> Option<TimeCertificate> {
        let (site, bundle) = {
            let robot = &agent.lock().robot;
            (robot.get_site_id(), robot.get_trust_bundle().clone())
        };
        let fixed_socket = (self.listen_address.port() != 0).then(|| agent.relay.open_socket());
        let mut client = DiscoveryClient::open(self.listen_address, fixed_socket)
            .await
            .ok()?;
        let nonce = compute_time_nonce(message);
        let bytes = client
            .ports
            .download_object(
                gateway,
                (site, bundle.epoch),
                Query::Time {
                    nonce,
                    access_point: Default::default(),
                },
                &mut Download::default(),
            )
            .await?;
        let time: TimeCertificate = codec::decode(&bytes, bytes.len()).ok()?;
        time.verify(&bundle, nonce).is_ok().then_some(time)
    }
}
