//! The planner's check.

use std::ffi::c_char;
use std::mem::MaybeUninit;

use qlease_robot::RobotSettings;

use crate::arguments::{read_array, read_text, require_pointer};
use crate::client::QleaseClient;
use crate::reason::{get_limit_reason_name, get_neighbour_reason_name};
use crate::status::{QleaseStatus, run_call};

/// How fast the robot may move in one zone, beside one set of neighbours.
#[repr(C)]
#[derive(Clone, Copy, Debug)]
pub struct QleaseSurroundings {
    /// Infinity or the conservative speed. It is never zero.
    pub speed_limit_m_s: f64,
    /// The first deadline of the lease and the trusted neighbours. Zero in conservative mode.
    pub valid_until_us: u64,
    /// The number of untrusted neighbours. A repeated ID counts once, and a detection only if it limits.
    pub untrusted_count: usize,
    /// A static string: why the limit applies even without a neighbour, or empty.
    pub reason: *const c_char,
}

impl QleaseSurroundings {
    /// Creates the result of a failed call.
    pub(crate) fn create_failed(client: Option<&QleaseClient>) -> Self {
        Self {
            speed_limit_m_s: client.map_or_else(
                || RobotSettings::default().conservative_speed_m_s,
                |client| client.0.get_conservative_speed_m_s(),
            ),
            valid_until_us: 0,
            untrusted_count: 0,
            reason: c"invalid_request".as_ptr(),
        }
    }
}

/// A neighbour beside which the robot keeps to the conservative speed.
#[repr(C)]
#[derive(Clone, Copy, Debug)]
pub struct QleaseUntrustedNeighbour {
    /// Its first index in `neighbours`.
    pub index: usize,
    /// A static string: why it is untrusted.
    pub reason: *const c_char,
}

/// Stores in `*surroundings` how fast the robot may move in the zone called `zone`, beside the robot
/// IDs in `neighbours`, where null is an unidentified robot. It never waits for the agent, and begins
/// and ends contacts by itself. The robots in `approaching` are authenticated early and limit nothing.
///
/// Unless `untrusted` is null, it has room for `neighbour_count` elements and receives the untrusted
/// neighbours. An empty array may be null. On failure, the limit is the conservative speed.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn qlease_check_surroundings(
    client: Option<&QleaseClient>,
    zone: *const c_char,
    neighbours: *const *const c_char,
    neighbour_count: usize,
    approaching: *const *const c_char,
    approaching_count: usize,
    untrusted: *mut QleaseUntrustedNeighbour,
    surroundings: Option<&mut MaybeUninit<QleaseSurroundings>>,
) -> QleaseStatus {
    let status = run_call(|| {
        let output = require_pointer(surroundings, "surroundings")?
            .write(QleaseSurroundings::create_failed(client));
        // SAFETY: the crate's contract.
        let (zone, neighbours, approaching) = unsafe {
            (
                read_text(zone, "zone")?,
                read_array(neighbours, neighbour_count, "neighbours")?,
                read_array(approaching, approaching_count, "approaching")?,
            )
        };
        // SAFETY: the crate's contract.
        let read_id = |pointer, name| unsafe { read_text(pointer, name) };
        let mut neighbour_ids = Vec::with_capacity(neighbours.len());
        for &id in neighbours {
            neighbour_ids.push(
                (!id.is_null())
                    .then(|| read_id(id, "neighbours"))
                    .transpose()?,
            );
        }
        let approaching = approaching
            .iter()
            .map(|&id| read_id(id, "approaching"))
            .collect::<Result<Vec<_>, _>>()?;
        let client = &require_pointer(client, "client")?.0;
        let result = client.check_surroundings(zone, &neighbour_ids, &approaching)?;
        if !untrusted.is_null() {
            for (position, neighbour) in result.untrusted.iter().enumerate() {
                let element = QleaseUntrustedNeighbour {
                    index: neighbour.index,
                    reason: get_neighbour_reason_name(neighbour.reason).as_ptr(),
                };
                // SAFETY: each neighbour has at most one entry, so `position` is below `neighbour_count`.
                unsafe { untrusted.add(position).write(element) };
            }
        }
        *output = QleaseSurroundings {
            speed_limit_m_s: result.speed_limit_m_s.unwrap_or(f64::INFINITY),
            valid_until_us: result.valid_until_us.as_micros(),
            untrusted_count: result.untrusted.len(),
            reason: result.reason.map_or(c"", get_limit_reason_name).as_ptr(),
        };
        Ok(())
    });
    report_failure(client, status)
}

/// Makes the agent report a failed check, with an empty zone name. Text that is not UTF-8 fails before
/// the library's own check.
pub(crate) fn report_failure(client: Option<&QleaseClient>, status: QleaseStatus) -> QleaseStatus {
    if let Some(client) = client.filter(|_| status != QleaseStatus::Ok) {
        client.0.check_surroundings("", &[], &[]).ok();
    }
    status
}
