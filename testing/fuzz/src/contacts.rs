//! Property: no contact log or segment makes a gateway panic, and the segment into which it seals a
//! log answers a query as that log does.

#[path = "../../../crates/server/gateway/src/runtime/contacts/boot.rs"]
mod boot;
#[path = "../../../crates/server/gateway/src/runtime/contacts/frame.rs"]
mod frame;
#[path = "../../../crates/server/gateway/src/runtime/contacts/log.rs"]
mod log;
#[path = "../../../crates/server/gateway/src/runtime/contacts/segment.rs"]
mod segment;

use std::fs;
use std::path::Path;

use qlease_core::exposure::{AgeRange, Completeness, RobotIdHash};
use qlease_core::{Digest, MonotonicTime, RobotId, WallTime, codec};
use tempfile::NamedTempFile;

use self::boot::Boot;
use self::log::{LogReader, Record};
use self::segment::{ReportsByRobot, Segment, write_segment};
use crate::contact_history::{ReportInterval, StoredReport};
use crate::contact_query::ContactQuery;

/// The first byte of an input selects the checksum that the file's frames get, so that mutations reach
/// the decoders. With any other value the file stays as it is.
const CHECKSUM_DOMAINS: [&str; 3] = [
    "qlease/contact-history/1",
    "qlease/contact-history/2",
    "qlease/contact-segment/1",
];
const FRAME_HEADER_SIZE: usize = 12;
const BOOT: Boot = Boot {
    id: None,
    time: WallTime::from_millis(1_800_000_000_000),
};

pub(crate) fn check_file(input: &[u8]) -> bool {
    let Some((selector, contents)) = input.split_first() else {
        return false;
    };
    let mut contents = contents.to_vec();
    if let Some(domain) = CHECKSUM_DOMAINS.get(usize::from(*selector)) {
        replace_checksums(&mut contents, domain);
    }
    let file = NamedTempFile::new().expect("the temporary directory is writable");
    fs::write(&file, contents).expect("the temporary file is writable");
    check_segment(file.path()) | check_log(file.path())
}

pub(crate) fn create_samples() -> Vec<Vec<u8>> {
    let robot_ids = ["a", "b", "c"].map(create_robot_id);
    let create_report = |(report_id, completeness)| StoredReport {
        interval: ReportInterval {
            report_id,
            end_us: i64::from(report_id) * 10_000_000,
            duration_ms: 10_000,
            completeness,
        },
        contacts: robot_ids.iter().map(RobotIdHash::new).collect(),
    };
    let kinds = [
        Completeness::Complete,
        Completeness::Partial,
        Completeness::Remainder,
    ];
    let reports = Vec::from_iter((1..).zip(kinds).map(create_report));
    let robots = ReportsByRobot::from(robot_ids.clone().map(|robot| (robot, reports.clone())));
    let file = NamedTempFile::new().expect("the temporary directory is writable");
    write_segment(file.path(), BOOT, &robots).expect("the temporary file is writable");
    let mut samples = vec![vec![0], vec![1], vec![2]];
    for (robot, reports) in robots {
        let format_1_record = (&robot, BOOT.time, vec![1_u32, 0, 9_000_000, 0, 5000, 7]);
        frame::write_frame(&mut samples[0], CHECKSUM_DOMAINS[0], &format_1_record).unwrap();
        let record = Record {
            robot,
            boot: BOOT,
            reports,
        };
        frame::write_frame(&mut samples[1], CHECKSUM_DOMAINS[1], &record).unwrap();
    }
    samples[2].extend(fs::read(&file).expect("the segment is readable"));
    samples
}

fn replace_checksums(mut contents: &mut [u8], domain: &str) {
    while let Some((header, tail)) = contents.split_first_chunk_mut::<FRAME_HEADER_SIZE>()
        && let Ok(size) = codec::decode::<u32>(&header[..4], 4)
        && let Some((bytes, tail)) = tail.split_at_mut_checked(size as usize)
    {
        header[4..].copy_from_slice(&Digest::compute(domain, &*bytes).get_prefix::<8>());
        contents = tail;
    }
}

fn check_segment(path: &Path) -> bool {
    Segment::open(path).is_ok_and(|segment| {
        let mut query = create_query();
        let result = segment.answer_query(&mut query, BOOT, true);
        query.finish_list(Vec::new());
        segment.read_records().is_ok() && result.is_ok()
    })
}

fn check_log(path: &Path) -> bool {
    let (mut robots, mut expected) = (ReportsByRobot::new(), create_query());
    for record in LogReader::open(path).expect("the temporary file is readable") {
        let mut record = record.expect("damage is no error");
        record.convert_times(BOOT);
        expected.add_reports(&record.robot, &record.reports);
        robots
            .entry(record.robot)
            .or_default()
            .extend(record.reports);
    }
    if robots.is_empty() {
        return false;
    }
    let mut actual = create_query();
    write_segment(path, BOOT, &robots)
        .and_then(|()| Segment::open(path)?.answer_query(&mut actual, BOOT, true))
        .expect("a new segment is readable");
    let members = Vec::from_iter(robots.into_keys());
    assert_eq!(
        actual.finish_list(members.clone()),
        expected.finish_list(members)
    );
    true
}

fn create_query() -> ContactQuery {
    let period = AgeRange {
        end_age_s: 0,
        start_age_s: 3600,
    };
    ContactQuery::new(
        MonotonicTime::from_millis(60_000),
        create_robot_id("a"),
        period,
    )
}

fn create_robot_id(text: &str) -> RobotId {
    text.parse().expect("a letter is a valid robot ID")
}
