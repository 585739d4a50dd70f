//! The planner's check of anonymous detections.

use std::ffi::c_char;
use std::mem::{MaybeUninit, take};
use std::sync::PoisonError;

use qlease_agent::protocol::Match;
use qlease_agent::{Detection, ObjectClass, OwnPose};
use qlease_core::MonotonicTime;

use crate::arguments::{read_array, read_text, reject_argument, require_pointer};
use crate::client::QleaseClient;
use crate::reason::{get_limit_reason_name, get_neighbour_reason_name};
use crate::status::{QleaseStatus, run_call};
use crate::surroundings::{QleaseSurroundings, report_failure};
use crate::verifier::{QLEASE_ROBOT_ID_CAPACITY, convert_robot_id};

/// The most detections in one check.
pub const QLEASE_DETECTION_COUNT_MAX: usize = 256;
/// A robot, or an object that may be one.
pub const QLEASE_CLASS_ROBOT: u32 = 0;
/// A person.
pub const QLEASE_CLASS_PERSON: u32 = 1;
/// A vehicle that is not expected to hold a lease, such as a manned forklift.
pub const QLEASE_CLASS_VEHICLE: u32 = 2;
/// Anything else, such as a pallet.
pub const QLEASE_CLASS_OTHER: u32 = 3;

const _: () = assert!(QLEASE_DETECTION_COUNT_MAX == qlease_agent::DETECTION_COUNT_MAX);

/// Where the centre of the robot's footprint was at a scan, in the frame of `map` and in SI units.
#[repr(C)]
#[derive(Clone, Copy, Debug)]
pub struct QleasePose {
    /// The name of the coordinate frame, which all robots on one floor share.
    pub map: *const c_char,
    /// The time of the scan.
    pub time_us: u64,
    /// The position.
    pub x: f64,
    /// The position.
    pub y: f64,
    /// The angle from the map's x axis to the robot's, counterclockwise.
    pub yaw: f64,
    /// The velocity in the map's frame.
    pub vx: f64,
    /// The velocity in the map's frame.
    pub vy: f64,
    /// The standard deviation of `x` and `y`.
    pub sigma_m: f64,
    /// The standard deviation of `yaw`, if it exceeds the agent's setting. Otherwise 0.
    pub yaw_sigma_rad: f64,
    /// The standard deviation of `vx` and `vy`, if it exceeds the agent's setting. Otherwise 0.
    pub velocity_sigma_m_s: f64,
}

/// The centre of one detected object in the robot's frame, in metres.
#[repr(C)]
#[derive(Clone, Copy, Debug)]
pub struct QleaseDetection {
    /// Forward.
    pub x: f64,
    /// To the left.
    pub y: f64,
    /// The standard deviation of `x` and `y`.
    pub sigma_m: f64,
    /// One of the `QLEASE_CLASS_` values.
    pub object_class: u32,
}

/// What one detection is.
#[repr(C)]
#[derive(Clone, Copy, Debug)]
pub struct QleaseMatch {
    /// A static string: why it is not trusted, or empty if it is.
    pub reason: *const c_char,
    /// Whether it is a trusted robot.
    pub is_trusted: bool,
    /// Whether it is a cause of the limit.
    pub is_limiting: bool,
    /// Whether it is a trusted vehicle for whose position a proxy vouches.
    pub is_proxied: bool,
    /// The NUL-terminated ID of the robot whose authenticated position it matches, or empty.
    pub robot_id: [c_char; QLEASE_ROBOT_ID_CAPACITY],
}

/// The memory that a client's checks reuse. With cold caches, the allocator costs more than the matching.
#[derive(Debug, Default)]
pub(crate) struct DetectionBuffers {
    pose: OwnPose,
    detections: Vec<Detection>,
    matches: Vec<Match>,
}

/// Stores in `*surroundings` how fast the robot may move beside the `detections` of the scan that was
/// taken from `pose`. If `zone` is null, the site's map gives the zones. It never waits for
/// the agent, which sends `pose` to nearby robots.
///
/// Unless `matches` is null, it has room for `detection_count` elements, and receives what each detection
/// is. An empty array may be null. On failure, the limit is the conservative speed, and `matches` is void.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn qlease_check_detections(
    client: Option<&QleaseClient>,
    zone: *const c_char,
    pose: Option<&QleasePose>,
    detections: *const QleaseDetection,
    detection_count: usize,
    matches: *mut QleaseMatch,
    surroundings: Option<&mut MaybeUninit<QleaseSurroundings>>,
) -> QleaseStatus {
    let write_match = |index, entry| {
        if !matches.is_null() {
            // SAFETY: `index` is below `detection_count`.
            unsafe { matches.add(index).write(entry) };
        }
    };
    let status = run_call(|| {
        let output = require_pointer(surroundings, "surroundings")?
            .write(QleaseSurroundings::create_failed(client));
        let pose = require_pointer(pose, "pose")?;
        let time = MonotonicTime(pose.time_us);
        // SAFETY: the crate's contract.
        let (zone, map, detections) = unsafe {
            (
                (!zone.is_null())
                    .then(|| read_text(zone, "zone"))
                    .transpose()?,
                read_text(pose.map, "pose.map")?,
                read_array(detections, detection_count, "detections")?,
            )
        };
        let QleaseClient(client, buffers) = require_pointer(client, "client")?;
        let buffers = &mut *buffers.lock().unwrap_or_else(PoisonError::into_inner);
        convert_pose(pose, map, &mut buffers.pose);
        convert_detections(detections, &mut buffers.detections)?;
        let result = client.check_detections_with_buffer(
            &buffers.pose,
            &buffers.detections,
            time,
            zone,
            take(&mut buffers.matches),
        )?;
        for (index, entry) in result.matches.iter().enumerate() {
            write_match(
                index,
                QleaseMatch {
                    reason: entry.reason.map_or(c"", get_neighbour_reason_name).as_ptr(),
                    is_trusted: entry.reason.is_none(),
                    is_limiting: entry.is_limiting,
                    is_proxied: entry.proxied,
                    robot_id: convert_robot_id(entry.robot_id.as_ref()),
                },
            );
        }
        *output = QleaseSurroundings {
            speed_limit_m_s: result.speed_limit_m_s.unwrap_or(f64::INFINITY),
            valid_until_us: result.valid_until_us.as_micros(),
            untrusted_count: result
                .matches
                .iter()
                .filter(|entry| entry.is_limiting)
                .count(),
            reason: result.reason.map_or(c"", get_limit_reason_name).as_ptr(),
        };
        buffers.matches = result.matches;
        Ok(())
    });
    if status != QleaseStatus::Ok {
        let entry = QleaseMatch {
            reason: c"invalid_request".as_ptr(),
            is_trusted: false,
            is_limiting: true,
            is_proxied: false,
            robot_id: convert_robot_id(None),
        };
        // A larger count may be a mistake that says nothing about the size of `matches`.
        if detection_count <= QLEASE_DETECTION_COUNT_MAX {
            (0..detection_count).for_each(|index| write_match(index, entry));
        }
    }
    report_failure(client, status)
}

fn convert_pose(pose: &QleasePose, map: &str, converted: &mut OwnPose) {
    map.clone_into(&mut converted.map);
    *converted = OwnPose {
        map: take(&mut converted.map),
        x: pose.x,
        y: pose.y,
        yaw: pose.yaw,
        vx: pose.vx,
        vy: pose.vy,
        sigma_m: pose.sigma_m,
        yaw_sigma_rad: pose.yaw_sigma_rad,
        velocity_sigma_m_s: pose.velocity_sigma_m_s,
    };
}

fn convert_detections(
    detections: &[QleaseDetection],
    converted: &mut Vec<Detection>,
) -> Result<(), QleaseStatus> {
    if detections.len() > QLEASE_DETECTION_COUNT_MAX {
        let cause = format_args!(
            "{} exceeds the limit of {QLEASE_DETECTION_COUNT_MAX}",
            detections.len()
        );
        return Err(reject_argument("detection_count", cause));
    }
    converted.clear();
    for &QleaseDetection {
        x,
        y,
        sigma_m,
        object_class,
    } in detections
    {
        let class = match object_class {
            QLEASE_CLASS_ROBOT => ObjectClass::Robot,
            QLEASE_CLASS_PERSON => ObjectClass::Person,
            QLEASE_CLASS_VEHICLE => ObjectClass::Vehicle,
            QLEASE_CLASS_OTHER => ObjectClass::Other,
            _ => {
                return Err(reject_argument(
                    "object_class",
                    format_args!("{object_class} is no QLEASE_CLASS_ value"),
                ));
            }
        };
        converted.push(Detection {
            x,
            y,
            sigma_m,
            class,
        });
    }
    Ok(())
}
