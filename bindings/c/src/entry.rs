//! The challenge with which equipment, such as a lift or a charger, admits a robot.

use std::ffi::c_char;
use std::mem::MaybeUninit;

use qlease_agent::EntryChallenge;
use qlease_robot::peer::MessageAuthenticator;

use crate::arguments::{parse_text, read_text, require_pointer};
use crate::status::{QleaseStatus, run_call};
use crate::{QLEASE_AUTHENTICATOR_SIZE, QleaseClient};

/// The size of a challenge's nonce in bytes.
pub const QLEASE_NONCE_SIZE: usize = 32;

/// A request for entry in progress, for one thread at a time. It holds a connection to the agent.
pub struct QleaseChallenge(EntryChallenge);

/// What the equipment sends to the requester.
#[repr(C)]
pub struct QleaseNonce {
    /// Random bytes.
    pub bytes: [u8; QLEASE_NONCE_SIZE],
}

/// What the robot sends back.
#[repr(C)]
pub struct QleaseResponse {
    /// An authenticator of the nonce.
    pub bytes: [u8; QLEASE_AUTHENTICATOR_SIZE],
}

/// On the equipment: challenges whoever claims to be `robot_id`. Fails, and stores null in
/// `*challenge`, unless that robot becomes trusted in the zone called `zone` within 3 s.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn qlease_challenge_robot(
    client: Option<&QleaseClient>,
    robot_id: *const c_char,
    zone: *const c_char,
    challenge: Option<&mut MaybeUninit<Option<Box<QleaseChallenge>>>>,
    nonce: Option<&mut MaybeUninit<QleaseNonce>>,
) -> QleaseStatus {
    run_call(|| {
        let challenge = require_pointer(challenge, "challenge")?.write(None);
        let nonce = require_pointer(nonce, "nonce")?;
        // SAFETY: the crate's contract.
        let (robot_id, zone) =
            unsafe { (parse_text(robot_id, "robot_id")?, read_text(zone, "zone")?) };
        let created = require_pointer(client, "client")?
            .0
            .challenge_robot(&robot_id, zone)?;
        nonce.write(QleaseNonce {
            bytes: *created.get_nonce(),
        });
        *challenge = Some(Box::new(QleaseChallenge(created)));
        Ok(())
    })
}

/// On the robot: computes the response to `nonce`, which only `equipment_id` accepts.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn qlease_answer_challenge(
    client: Option<&QleaseClient>,
    equipment_id: *const c_char,
    nonce: Option<&QleaseNonce>,
    response: Option<&mut MaybeUninit<QleaseResponse>>,
) -> QleaseStatus {
    run_call(|| {
        let (nonce, response) = (
            require_pointer(nonce, "nonce")?,
            require_pointer(response, "response")?,
        );
        // SAFETY: the crate's contract.
        let equipment_id = unsafe { parse_text(equipment_id, "equipment_id") }?;
        let MessageAuthenticator(bytes) = require_pointer(client, "client")?
            .0
            .answer_challenge(&equipment_id, &nonce.bytes)?;
        response.write(QleaseResponse { bytes });
        Ok(())
    })
}

/// Succeeds only if `response` comes from the holder of the admitted robot's key. Stores the end of
/// the admission in `*valid_until_us`, unless that pointer is null. A challenge accepts one attempt.
#[unsafe(no_mangle)]
pub extern "C" fn qlease_verify_response(
    challenge: Option<&mut QleaseChallenge>,
    response: Option<&QleaseResponse>,
    valid_until_us: Option<&mut MaybeUninit<u64>>,
) -> QleaseStatus {
    run_call(|| {
        let response = MessageAuthenticator(require_pointer(response, "response")?.bytes);
        let valid_until = require_pointer(challenge, "challenge")?
            .0
            .verify_response(response)?;
        if let Some(output) = valid_until_us {
            output.write(valid_until.as_micros());
        }
        Ok(())
    })
}

/// Frees `challenge`. Null is ignored.
#[unsafe(no_mangle)]
pub extern "C" fn qlease_free_challenge(challenge: Option<Box<QleaseChallenge>>) {
    drop(challenge);
}
