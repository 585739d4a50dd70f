//! The agent client.

use std::ffi::c_char;
use std::mem::MaybeUninit;

use qlease_agent::AgentClient;
use qlease_agent::protocol::Mode;
use qlease_core::ZoneId;
use qlease_robot::peer::MessageAuthenticator;
use qlease_robot::{DistrustReason, Verdict};

use crate::arguments::{
    parse_text, read_bytes, read_text, reject_argument, require_pointer, write_bytes,
};
use crate::reason::{get_distrust_name, get_motion_reason_name};
use crate::status::{QleaseStatus, run_call};

/// The size of a message authenticator in bytes.
pub const QLEASE_AUTHENTICATOR_SIZE: usize = 24;

const _: () = assert!(QLEASE_AUTHENTICATOR_SIZE == MessageAuthenticator::SIZE);

/// A client of one agent. It owns two threads, and reconnects after a restart of the agent.
pub struct QleaseClient(
    pub(crate) AgentClient,
    pub(crate) std::sync::Mutex<crate::detections::DetectionBuffers>,
);

/// How fast the robot may move.
#[repr(C)]
#[derive(Clone, Copy, Debug)]
pub struct QleaseMotion {
    /// Whether the robot is in normal mode.
    pub is_normal: bool,
    /// Infinity in normal mode, and otherwise the conservative speed. It is never zero.
    pub speed_limit_m_s: f64,
    /// The end of normal mode unless the lease is renewed. Zero in conservative mode.
    pub valid_until_us: u64,
    /// A static string: why the robot has no lease, or empty if it has one.
    pub reason: *const c_char,
}

/// The result of a peer check.
#[repr(C)]
#[derive(Clone, Copy, Debug)]
pub struct QleaseVerdict {
    /// Whether the peer is trusted in the zone.
    pub is_trusted: bool,
    /// Whether the peer is a trusted vehicle without an agent, for which a proxy speaks.
    pub is_proxied: bool,
    /// The time from which this verdict is void. Zero for an untrusted peer.
    pub valid_until_us: u64,
    /// A static string: why the peer is untrusted, or empty if it is trusted.
    pub reason: *const c_char,
}

impl From<(Verdict, bool)> for QleaseVerdict {
    #[inline]
    fn from((verdict, is_proxied): (Verdict, bool)) -> Self {
        let (valid_until_us, reason) = match verdict {
            Verdict::Trusted { valid_until } => (valid_until.as_micros(), c""),
            Verdict::Untrusted(reason) => (0, get_distrust_name(reason)),
        };
        Self {
            is_trusted: verdict.is_trusted(),
            is_proxied,
            valid_until_us,
            reason: reason.as_ptr(),
        }
    }
}

/// Connects to the agent at `socket_path`. Stores the client in `*client`, or null on failure.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn qlease_connect_client(
    socket_path: *const c_char,
    client: Option<&mut MaybeUninit<Option<Box<QleaseClient>>>>,
) -> QleaseStatus {
    run_call(|| {
        let client = require_pointer(client, "client")?.write(None);
        // SAFETY: the crate's contract.
        let socket_path = unsafe { read_text(socket_path, "socket_path") }?;
        *client = Some(Box::new(QleaseClient(
            AgentClient::connect(socket_path)?,
            Default::default(),
        )));
        Ok(())
    })
}

/// Ends the contacts of `client` and frees it. Null is ignored.
#[unsafe(no_mangle)]
pub extern "C" fn qlease_free_client(client: Option<Box<QleaseClient>>) {
    drop(client);
}

/// Stores the current motion mode in `*motion`. It never waits for the agent: a dead or frozen
/// agent gives conservative mode, not an error.
#[unsafe(no_mangle)]
pub extern "C" fn qlease_get_motion(
    client: Option<&QleaseClient>,
    motion: Option<&mut MaybeUninit<QleaseMotion>>,
) -> QleaseStatus {
    run_call(|| {
        let current = require_pointer(client, "client")?.0.get_motion();
        require_pointer(motion, "motion")?.write(QleaseMotion {
            is_normal: current.mode == Mode::Normal,
            speed_limit_m_s: current.speed_limit_m_s.unwrap_or(f64::INFINITY),
            valid_until_us: current.valid_until_us.as_micros(),
            reason: current.reason.map_or(c"", get_motion_reason_name).as_ptr(),
        });
        Ok(())
    })
}

/// Stores in `*zone` the ID of the zone called `name`. It waits up to 3 s while the agent lacks the
/// names. On failure, it stores an ID that no zone has.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn qlease_find_zone(
    client: Option<&QleaseClient>,
    name: *const c_char,
    zone: Option<&mut MaybeUninit<u16>>,
) -> QleaseStatus {
    run_call(|| {
        let zone = require_pointer(zone, "zone")?.write(u16::MAX);
        // SAFETY: the crate's contract.
        let name = unsafe { read_text(name, "name") }?;
        *zone = require_pointer(client, "client")?.0.find_zone(name)?.0;
        Ok(())
    })
}

/// Stores in `*verdict` whether `robot_id` is trusted in `zone` now. It never waits for the agent.
/// On failure, the verdict is untrusted.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn qlease_check_peer(
    client: Option<&QleaseClient>,
    robot_id: *const c_char,
    zone: u16,
    verdict: Option<&mut MaybeUninit<QleaseVerdict>>,
) -> QleaseStatus {
    run_call(|| {
        let verdict = require_pointer(verdict, "verdict")?
            .write((Verdict::Untrusted(DistrustReason::NoContact), false).into());
        // SAFETY: the crate's contract.
        let robot_id = unsafe { read_text(robot_id, "robot_id") }?;
        *verdict = require_pointer(client, "client")?
            .0
            .check_marked_peer(robot_id, ZoneId(zone))
            .into();
        Ok(())
    })
}

/// Starts to authenticate `robot_id`. `address` is null or "IP:PORT", and has no effect.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn qlease_begin_contact(
    client: Option<&QleaseClient>,
    robot_id: *const c_char,
    address: *const c_char,
) -> QleaseStatus {
    run_call(|| {
        // SAFETY: the crate's contract.
        let (robot_id, address) = unsafe {
            (
                parse_text(robot_id, "robot_id")?,
                (!address.is_null())
                    .then(|| parse_text(address, "address"))
                    .transpose()?,
            )
        };
        Ok(require_pointer(client, "client")?
            .0
            .begin_contact(&robot_id, address)?)
    })
}

/// Ends the contact with `robot_id`, if there is one.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn qlease_end_contact(
    client: Option<&QleaseClient>,
    robot_id: *const c_char,
) -> QleaseStatus {
    run_call(|| {
        // SAFETY: the crate's contract.
        let robot_id = unsafe { parse_text(robot_id, "robot_id") }?;
        Ok(require_pointer(client, "client")?
            .0
            .end_contact(&robot_id)?)
    })
}

/// Writes to `authenticator` the `QLEASE_AUTHENTICATOR_SIZE` bytes to send to `robot_id` together
/// with `payload`, which has at most 65,536 bytes.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn qlease_authenticate_message(
    client: Option<&QleaseClient>,
    robot_id: *const c_char,
    payload: *const u8,
    payload_size: usize,
    authenticator: *mut u8,
    authenticator_capacity: usize,
) -> QleaseStatus {
    run_call(|| {
        // SAFETY: the crate's contract.
        let (robot_id, payload) = unsafe {
            (
                parse_text(robot_id, "robot_id")?,
                read_bytes(payload, payload_size, "payload")?,
            )
        };
        let result = require_pointer(client, "client")?
            .0
            .authenticate_message(&robot_id, payload)?;
        // SAFETY: the crate's contract.
        unsafe {
            write_bytes(
                &result.0,
                authenticator,
                authenticator_capacity,
                "authenticator",
            )
        }
    })
}

/// Succeeds only if `payload` is a new message from `robot_id`, and that peer is trusted in `zone`.
/// Stores the end of that trust in `*valid_until_us`, unless that pointer is null.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn qlease_verify_message(
    client: Option<&QleaseClient>,
    robot_id: *const c_char,
    zone: u16,
    payload: *const u8,
    payload_size: usize,
    authenticator: *const u8,
    authenticator_size: usize,
    valid_until_us: Option<&mut MaybeUninit<u64>>,
) -> QleaseStatus {
    run_call(|| {
        // SAFETY: the crate's contract.
        let (robot_id, payload, authenticator) = unsafe {
            (
                parse_text(robot_id, "robot_id")?,
                read_bytes(payload, payload_size, "payload")?,
                read_bytes(authenticator, authenticator_size, "authenticator")?,
            )
        };
        let authenticator = authenticator.try_into().map_err(|_| {
            reject_argument(
                "authenticator",
                format_args!(
                    "size is {authenticator_size} bytes, expected {QLEASE_AUTHENTICATOR_SIZE}"
                ),
            )
        })?;
        let valid_until = require_pointer(client, "client")?.0.verify_message(
            &robot_id,
            ZoneId(zone),
            payload,
            MessageAuthenticator(authenticator),
        )?;
        if let Some(output) = valid_until_us {
            output.write(valid_until.as_micros());
        }
        Ok(())
    })
}

/// Writes the robot's self-contained lease to `lease`, and its size to `*lease_size`. The size is
/// stored even if the result is `QLEASE_STATUS_BUFFER_TOO_SMALL`; it is about 13 kB by default.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn qlease_export_lease(
    client: Option<&QleaseClient>,
    lease: *mut u8,
    lease_capacity: usize,
    lease_size: Option<&mut MaybeUninit<usize>>,
) -> QleaseStatus {
    run_call(|| {
        let lease_size = require_pointer(lease_size, "lease_size")?.write(0);
        let bytes = require_pointer(client, "client")?.0.export_lease()?;
        *lease_size = bytes.len();
        // SAFETY: the crate's contract.
        unsafe { write_bytes(&bytes, lease, lease_capacity, "lease") }
    })
}
