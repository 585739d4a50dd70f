//! Limits on decisions, state and queries. All but the query limits are consensus rules.

/// Largest encoded signed decision, in bytes. One such decision takes under 100 ms to reach six
/// peers over a 1 Gbit/s link, so bulk enrolment delays a revocation by little.
pub const DECISION_SIZE_MAX: usize = 1 << 20;
/// Most entries in one decision: the robots of the largest site.
pub const DECISION_ENTRY_COUNT_MAX: usize = 10_000;
/// Longest reason, in bytes: a paragraph.
pub const REASON_SIZE_MAX: usize = 1024;
/// Longest site, zone or operator name, in bytes.
pub const NAME_SIZE_MAX: usize = 64;
/// Longest text form of one robot's labels, in bytes: 256 MB of memory for 1,000,000 robots.
pub const LABELS_SIZE_MAX: usize = 256;
/// Most approvals on one decision. It bounds signature verification at about 1 ms.
pub const APPROVAL_COUNT_MAX: usize = 16;
/// Most operators. Their keys then take at most 2 MB of the configuration record.
pub const OPERATOR_COUNT_MAX: usize = 1024;
/// Most removed operator keys after a `RetireAccessKeys` decision: 1.6 MB of the configuration record.
pub const RETIRED_OPERATOR_KEY_COUNT_MAX: usize = 50_000;
/// Most sites in one operator's role.
pub const ROLE_SITE_COUNT_MAX: usize = 256;
/// The highest hourly limit of a key: one decision. Its record then takes at most 730 kB.
pub const HOURLY_ROBOT_COUNT_MAX: usize = DECISION_ENTRY_COUNT_MAX;
/// Most sites: several times the 300 of the largest known fleet.
pub const SITE_COUNT_MAX: usize = 2048;
/// Most gateway keys: four gateways in each site, all rotating at once. They fit one response.
pub const GATEWAY_KEY_COUNT_MAX: usize = 8 * SITE_COUNT_MAX;
/// Most stored join tokens of one site. They fit one response.
pub const SITE_JOIN_TOKEN_COUNT_MAX: usize = 4096;
/// Under rules version 1, the number of IDs that are neither enrolled nor retired at which only an
/// administrator can add another.
pub const UNENROLLED_ID_COUNT_MAX: usize = 100_000;
/// Under rules version 1, the number of retired robot keys at which only an administrator can bind
/// a new key.
pub const RETIRED_KEY_COUNT_MAX: usize = 2_000_000;
/// The number of keys that site operators have retired in one site at which they can bring no
/// further key into it: ten for each robot of the largest site.
pub const SITE_RETIRED_KEY_COUNT_MAX: u64 = 100_000;
/// Most unenrolled IDs that one site operator can block: the robots of the largest site.
pub const OPERATOR_BLOCKED_ID_COUNT_MAX: u64 = 10_000;
/// Most revocations of one robot that the state records under rules versions 2 to 4.
pub const EARLIER_REVOCATION_COUNT_MAX: usize = 8;
/// Most revocations of one robot that the state records: 2.5 kB. Without a limit, any responder
/// could fill the replicas' memory. Further ones are lifted in the same way, but only the log has them.
pub const RECORDED_REVOCATION_COUNT_MAX: usize = 64;
/// Most guards of one operator whose decisions have not been applied: 20 MB at worst.
pub const OPERATOR_GUARD_COUNT_MAX: usize = 1024;
/// Most bytes of itineraries and their documents: about 3,800 separate moves into one cell, each of up
/// to 256 robots. Beyond it the oldest are deleted.
pub const ITINERARY_STORE_SIZE_MAX: usize = 64 << 20;

/// Largest client request, in bytes: one decision and its envelope.
pub const REQUEST_SIZE_MAX: usize = DECISION_SIZE_MAX + 1024;
/// Largest client response and stored record, in bytes. It holds the largest configuration, or a
/// full page followed by the largest item.
pub const RESPONSE_SIZE_MAX: usize = 4 << 20;
/// A page of sites or log entries ends with the item that takes it past this size, in bytes.
pub const PAGE_SIZE_BYTES: usize = 1 << 20;
/// Most robots in one page or look-up. The largest record takes about 690 bytes.
pub const PAGE_ROBOT_COUNT_MAX: usize = 5000;
/// Most key hashes in one page.
pub const PAGE_KEY_COUNT_MAX: usize = PAGE_SIZE_BYTES / size_of::<qlease_core::Digest>();
/// Most robots that one listing examines. It bounds a query at a few milliseconds.
pub const SCANNED_ROBOT_COUNT_MAX: usize = 50_000;
/// A history query stops after reading this many bytes of log entries.
pub const HISTORY_READ_SIZE_MAX: usize = 8 << 20;
/// Most events in one robot history.
pub const HISTORY_EVENT_COUNT_MAX: usize = 200;
