//! Reasons as static C strings, spelled as on the agent's socket.

use std::ffi::CStr;

use qlease_agent::protocol::{LimitReason, MotionReason, NeighbourReason};
use qlease_robot::{ConservativeReason, DistrustReason};

pub(crate) fn get_distrust_name(reason: DistrustReason) -> &'static CStr {
    match reason {
        DistrustReason::NoContact => c"no_contact",
        DistrustReason::NoCertificate => c"no_certificate",
        DistrustReason::NoGrant => c"no_grant",
        DistrustReason::GrantRemoved => c"grant_removed",
        DistrustReason::IdentityMismatch => c"identity_mismatch",
        DistrustReason::NoKeyProof => c"no_key_proof",
        DistrustReason::GrantEnded => c"grant_ended",
        DistrustReason::ZoneNotAdmitted => c"zone_not_admitted",
    }
}

pub(crate) fn get_motion_reason_name(reason: MotionReason) -> &'static CStr {
    let MotionReason::Renewal(reason) = reason else {
        return c"agent_unavailable";
    };
    match reason {
        ConservativeReason::Starting => c"starting",
        ConservativeReason::RenewalLate => c"renewal_late",
        ConservativeReason::GatewayUnreachable => c"gateway_unreachable",
        ConservativeReason::NoQuorum => c"no_quorum",
        ConservativeReason::NoGrant => c"no_grant",
        ConservativeReason::UnknownSite => c"unknown_site",
        ConservativeReason::KeyMismatch => c"key_mismatch",
        ConservativeReason::InvalidReply => c"invalid_reply",
        ConservativeReason::GrantEnded => c"grant_ended",
        ConservativeReason::ExpiredOnArrival => c"expired_on_arrival",
    }
}

pub(crate) fn get_limit_reason_name(reason: LimitReason) -> &'static CStr {
    match reason {
        LimitReason::ZoneNotAdmitted => c"zone_not_admitted",
        LimitReason::ZoneNamesUnavailable => c"zone_names_unavailable",
        LimitReason::StaleScan => c"stale_scan",
        LimitReason::MapUnavailable => c"map_unavailable",
        LimitReason::OutsideZones => c"outside_zones",
        LimitReason::Motion(reason) => get_motion_reason_name(reason),
    }
}

pub(crate) fn get_neighbour_reason_name(reason: NeighbourReason) -> &'static CStr {
    match reason {
        NeighbourReason::Unidentified => c"unidentified",
        NeighbourReason::OwnId => c"own_id",
        NeighbourReason::ZoneNamesUnavailable => c"zone_names_unavailable",
        NeighbourReason::Unmatched => c"unmatched",
        NeighbourReason::Distant => c"distant",
        NeighbourReason::NotARobot => c"not_a_robot",
        NeighbourReason::StaleScan => c"stale_scan",
        NeighbourReason::ZoneUnknown => c"zone_unknown",
        NeighbourReason::Verdict(reason) => get_distrust_name(reason),
    }
}
