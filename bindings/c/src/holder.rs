//! The challenge with which equipment that has no network and no wall clock admits a robot.

use std::ffi::c_char;
use std::mem::MaybeUninit;

use qlease_agent::{Door, HolderChallenge};
use qlease_core::ZoneId;
use qlease_core::pose::MapTag;

use crate::arguments::{read_bytes, read_text, require_pointer, write_bytes};
use crate::status::{QleaseStatus, record_error, run_call};
use crate::verifier::convert_robot_id;
use crate::{QleaseAdmission, QleaseClient, QleaseVerifier};

/// The size of a robot's public key in bytes.
pub const QLEASE_PUBLIC_KEY_SIZE: usize = 800;
/// The size of a holder challenge's message in bytes.
pub const QLEASE_HOLDER_MESSAGE_SIZE: usize = 768;

/// A holder challenge in progress, for one thread at a time.
pub struct QleaseHolderChallenge(HolderChallenge);

/// What the robot presents first.
#[repr(C)]
pub struct QleasePublicKey {
    /// An ML-KEM-512 key.
    pub bytes: [u8; QLEASE_PUBLIC_KEY_SIZE],
}

/// What the equipment sends back.
#[repr(C)]
pub struct QleaseHolderMessage {
    /// An encapsulation to that key.
    pub bytes: [u8; QLEASE_HOLDER_MESSAGE_SIZE],
}

/// The circle in which the centre of an admitted robot must be, with its error bound.
#[repr(C)]
pub struct QleaseDoor {
    /// The name of the coordinate frame.
    pub map: *const c_char,
    /// In metres.
    pub x: f64,
    /// In metres.
    pub y: f64,
    /// At most the separation of two robots.
    pub radius_m: f64,
}

/// On the robot: stores its public key in `*public_key`.
#[unsafe(no_mangle)]
pub extern "C" fn qlease_export_public_key(
    client: Option<&QleaseClient>,
    public_key: Option<&mut MaybeUninit<QleasePublicKey>>,
) -> QleaseStatus {
    run_call(|| {
        let bytes = require_pointer(client, "client")?.0.export_public_key()?;
        require_pointer(public_key, "public_key")?.write(QleasePublicKey { bytes });
        Ok(())
    })
}

/// On the equipment: challenges whoever presents `public_key`. Stores null in `*challenge` on failure.
#[unsafe(no_mangle)]
pub extern "C" fn qlease_challenge_holder(
    verifier: Option<&QleaseVerifier>,
    public_key: Option<&QleasePublicKey>,
    challenge: Option<&mut MaybeUninit<Option<Box<QleaseHolderChallenge>>>>,
    message: Option<&mut MaybeUninit<QleaseHolderMessage>>,
) -> QleaseStatus {
    run_call(|| {
        let challenge = require_pointer(challenge, "challenge")?.write(None);
        let created = require_pointer(verifier, "verifier")?
            .0
            .challenge_holder(&require_pointer(public_key, "public_key")?.bytes)
            .map_err(|error| record_error(QleaseStatus::Rejected, error))?;
        require_pointer(message, "message")?.write(QleaseHolderMessage {
            bytes: *created.get_message(),
        });
        *challenge = Some(Box::new(QleaseHolderChallenge(created)));
        Ok(())
    })
}

/// On the robot: writes the response to `message`, and stores its size in `*size`, also if `capacity`
/// is too small. 64 KiB suffice with seven replicas.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn qlease_answer_holder_challenge(
    client: Option<&QleaseClient>,
    message: Option<&QleaseHolderMessage>,
    response: *mut u8,
    capacity: usize,
    size: Option<&mut MaybeUninit<usize>>,
) -> QleaseStatus {
    run_call(|| {
        let size = require_pointer(size, "size")?.write(0);
        let message = &require_pointer(message, "message")?.bytes;
        let bytes = require_pointer(client, "client")?
            .0
            .answer_holder_challenge(message)?;
        *size = bytes.len();
        // SAFETY: the crate's contract.
        unsafe { write_bytes(&bytes, response, capacity, "response") }
    })
}

/// Succeeds only if `response` comes from a robot that is admitted to `zone` now and is at `door`, and
/// stores that robot in `*admission`. If `door` is null, a relayed challenge passes. A challenge accepts
/// one attempt.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn qlease_verify_holder(
    challenge: Option<&mut QleaseHolderChallenge>,
    response: *const u8,
    response_size: usize,
    zone: u16,
    door: Option<&QleaseDoor>,
    admission: Option<&mut MaybeUninit<QleaseAdmission>>,
) -> QleaseStatus {
    run_call(|| {
        let admission = require_pointer(admission, "admission")?.write(QleaseAdmission {
            valid_until_us: 0,
            robot_id: convert_robot_id(None),
        });
        // SAFETY: the crate's contract.
        let response = unsafe { read_bytes(response, response_size, "response") }?;
        let door = door.map(|door| {
            // SAFETY: the crate's contract.
            let map = MapTag::compute(unsafe { read_text(door.map, "door.map") }?);
            Ok::<_, QleaseStatus>(Door {
                map,
                position_m: [door.x, door.y],
                radius_m: door.radius_m,
            })
        });
        let lease = require_pointer(challenge, "challenge")?
            .0
            .verify_response(response, ZoneId(zone), door.transpose()?.as_ref())
            .map_err(|error| record_error(QleaseStatus::Rejected, error))?;
        *admission = QleaseAdmission {
            valid_until_us: lease.valid_until.as_micros(),
            robot_id: convert_robot_id(Some(&lease.grant.robot)),
        };
        Ok(())
    })
}

/// Frees `challenge`. Null is ignored.
#[unsafe(no_mangle)]
pub extern "C" fn qlease_free_holder_challenge(challenge: Option<Box<QleaseHolderChallenge>>) {
    drop(challenge);
}
