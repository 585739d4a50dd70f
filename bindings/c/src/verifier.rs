//! Offline lease verification.

use std::ffi::c_char;
use std::mem::MaybeUninit;
use std::path::Path;

use qlease_agent::LeaseVerifier;
use qlease_config::read_trust_bundle;
use qlease_core::{RobotId, ZoneId};

use crate::arguments::{read_bytes, read_text, reject_argument, require_pointer};
use crate::status::{QleaseStatus, record_error, run_call};

/// The size of the longest robot ID with its terminating NUL.
pub const QLEASE_ROBOT_ID_CAPACITY: usize = 65;

const _: () = assert!(QLEASE_ROBOT_ID_CAPACITY == RobotId::LENGTH_MAX + 1);

/// Verifies the leases of one site without an agent or a network.
pub struct QleaseVerifier(pub(crate) LeaseVerifier);

/// A verified lease.
#[repr(C)]
#[derive(Clone, Copy, Debug)]
pub struct QleaseAdmission {
    /// The time from which the lease is void.
    pub valid_until_us: u64,
    /// The NUL-terminated ID of the admitted robot.
    pub robot_id: [c_char; QLEASE_ROBOT_ID_CAPACITY],
}

/// Reads the trust bundle at `trust_bundle_path`. Stores a verifier for the site called `site` in
/// `*verifier`, or null on failure.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn qlease_create_verifier(
    trust_bundle_path: *const c_char,
    site: *const c_char,
    verifier: Option<&mut MaybeUninit<Option<Box<QleaseVerifier>>>>,
) -> QleaseStatus {
    run_call(|| {
        let verifier = require_pointer(verifier, "verifier")?.write(None);
        // SAFETY: the crate's contract.
        let (path, site) = unsafe {
            (
                read_text(trust_bundle_path, "trust_bundle_path")?,
                read_text(site, "site")?,
            )
        };
        let bundle = read_trust_bundle(Path::new(path))
            .map_err(|error| reject_argument("trust_bundle_path", error))?;
        *verifier = Some(Box::new(QleaseVerifier(LeaseVerifier::new(bundle, site))));
        Ok(())
    })
}

/// Frees `verifier`. Null is ignored.
#[unsafe(no_mangle)]
pub extern "C" fn qlease_free_verifier(verifier: Option<Box<QleaseVerifier>>) {
    drop(verifier);
}

/// Succeeds only if `lease` admits a robot to `zone` now, and stores that robot in `*admission`.
/// A lease is public, so the caller must compare `robot_id` with the identity of the presenter.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn qlease_verify_lease(
    verifier: Option<&QleaseVerifier>,
    lease: *const u8,
    lease_size: usize,
    zone: u16,
    admission: Option<&mut MaybeUninit<QleaseAdmission>>,
) -> QleaseStatus {
    run_call(|| {
        let admission = require_pointer(admission, "admission")?.write(QleaseAdmission {
            valid_until_us: 0,
            robot_id: [0; QLEASE_ROBOT_ID_CAPACITY],
        });
        // SAFETY: the crate's contract.
        let lease = unsafe { read_bytes(lease, lease_size, "lease") }?;
        let lease = require_pointer(verifier, "verifier")?
            .0
            .verify_lease(lease, ZoneId(zone))
            .map_err(|error| record_error(QleaseStatus::Rejected, error))?;
        admission.valid_until_us = lease.valid_until.as_micros();
        admission.robot_id = convert_robot_id(Some(&lease.grant.robot));
        Ok(())
    })
}

/// Returns `robot_id` with its terminating NUL, or an empty string.
pub(crate) fn convert_robot_id(robot_id: Option<&RobotId>) -> [c_char; QLEASE_ROBOT_ID_CAPACITY] {
    let mut text = [0; QLEASE_ROBOT_ID_CAPACITY];
    for (output, byte) in text
        .iter_mut()
        .zip(robot_id.map_or("", RobotId::as_str).bytes())
    {
        *output = byte as c_char;
    }
    text
}
