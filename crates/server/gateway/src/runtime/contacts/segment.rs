//! An immutable file of reports, with an index by robot and by contact.
//!
//! Its frames are the buckets, the blocks of intervals and the [`Header`], whose offset is the last 8
//! bytes. A query reads the subject's bucket and the intervals, which are about 2% of the file.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, BufWriter, ErrorKind, Seek, SeekFrom, Write};
use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};
use qlease_config::file::sync_directory;
use qlease_core::exposure::{AgeRange, RobotIdHash};
use qlease_core::{RobotId, codec};

use super::boot::Boot;
use super::frame::{Frame, write_frame};
use super::log::{Record, create_private_file};
use crate::contact_history::{ReportInterval, StoredReport};
use crate::contact_query::ContactQuery;

pub(super) const SEGMENT_EXTENSION: &str = ".contact-segment";

const CHECKSUM_DOMAIN: &str = "qlease/contact-segment/1";
/// About 50 kB.
const BUCKET_CONTACT_COUNT: usize = 4096;
const BLOCK_ROBOT_COUNT: usize = 1024;
/// The index is sorted in this many parts, because all of it takes twice the memory of the reports.
const INDEX_PASS_COUNT: usize = 8;

pub(super) type ReportsByRobot = BTreeMap<RobotId, Vec<StoredReport>>;

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct Header {
    pub(super) boot: Boot,
    /// The earliest start of a report.
    start_us: i64,
    /// The latest end of a report.
    pub(super) end_us: i64,
    bucket_offsets: Vec<u64>,
    block_offsets: Vec<u64>,
}

/// For each contact, the indexes of the intervals whose reports name it.
type Postings = Vec<(RobotIdHash, Vec<u32>)>;
/// The reports and the postings of the robots for which [`find_bucket`] gives one index.
type Bucket = (Vec<(RobotId, Vec<StoredReport>)>, Postings);
/// Some robots with their numbers of reports, and the intervals of those in the same order.
type Block = (Vec<(RobotId, u32)>, Vec<ReportInterval>);

/// Durably creates or replaces the segment at `path`. The times of `robots` are from `boot`.
pub(super) fn write_segment(path: &Path, boot: Boot, robots: &ReportsByRobot) -> io::Result<()> {
    let temporary_path = path.with_added_extension("tmp");
    let write_file = || {
        let mut writer = BufWriter::new(create_private_file(&temporary_path)?);
        write_frames(&mut writer, boot, robots)?;
        writer.into_inner()?.sync_all()?;
        fs::rename(&temporary_path, path)
    };
    write_file().inspect_err(|_| drop(fs::remove_file(&temporary_path)))?;
    sync_directory(path.parent().unwrap_or(Path::new(".")))
}

fn write_frames(writer: &mut impl Write, boot: Boot, robots: &ReportsByRobot) -> io::Result<()> {
    let mut header = Header {
        boot,
        start_us: i64::MAX,
        end_us: i64::MIN,
        bucket_offsets: Vec::new(),
        block_offsets: Vec::new(),
    };
    let mut size = write_buckets(writer, robots, &mut header.bucket_offsets)?;
    for block in Vec::from_iter(robots).chunks(BLOCK_ROBOT_COUNT) {
        let counts = (block.iter()).map(|(robot, reports)| (robot, reports.len() as u32));
        let reports = block.iter().flat_map(|(_, reports)| *reports);
        let intervals = Vec::from_iter(reports.map(|report| report.interval));
        for interval in &intervals {
            header.start_us = header.start_us.min(interval.compute_start_us());
            header.end_us = header.end_us.max(interval.end_us);
        }
        header.block_offsets.push(size);
        let block = (Vec::from_iter(counts), intervals);
        size += write_frame(writer, CHECKSUM_DOMAIN, &block)?;
    }
    write_frame(writer, CHECKSUM_DOMAIN, &header)?;
    writer.write_all(&size.to_le_bytes())
}

/// Returns the number of bytes written.
fn write_buckets(
    writer: &mut impl Write,
    robots: &ReportsByRobot,
    offsets: &mut Vec<u64>,
) -> io::Result<u64> {
    let iter_reports = || robots.values().flatten();
    let contact_count: usize = iter_reports().map(|report| report.contacts.len()).sum();
    let bucket_count = (contact_count + robots.len()).div_ceil(BUCKET_CONTACT_COUNT);
    let bucket_count = bucket_count.next_power_of_two();
    let mut authors = vec![Vec::new(); bucket_count];
    for entry in robots {
        authors[find_bucket(RobotIdHash::new(entry.0), bucket_count)].push(entry);
    }
    let (pass_size, mut size) = (bucket_count.div_ceil(INDEX_PASS_COUNT), 0);
    for (pass_index, authors) in authors.chunks(pass_size).enumerate() {
        let mut postings = vec![Vec::new(); authors.len()];
        for (report, report_index) in iter_reports().zip(0u32..) {
            for &hash in &report.contacts {
                let index = find_bucket(hash, bucket_count).wrapping_sub(pass_index * pass_size);
                if let Some(postings) = postings.get_mut(index) {
                    postings.push((hash, report_index));
                }
            }
        }
        for (authors, mut postings) in authors.iter().zip(postings) {
            postings.sort_unstable();
            let lists = postings.chunk_by(|left, right| left.0 == right.0);
            let lists =
                lists.map(|list| (list[0].0, Vec::from_iter(list.iter().map(|entry| entry.1))));
            offsets.push(size);
            size += write_frame(writer, CHECKSUM_DOMAIN, &(authors, Vec::from_iter(lists)))?;
        }
    }
    Ok(size)
}

/// Uses only the low 4 bytes, so that all stored forms of a hash share a bucket.
fn find_bucket(hash: RobotIdHash, bucket_count: usize) -> usize {
    hash.0 as u32 as usize & bucket_count.saturating_sub(1)
}

pub(super) struct Segment {
    file: File,
    pub(super) size: u64,
    pub(super) header: Header,
}

impl Segment {
    /// Damage is an error of the kind `InvalidData`.
    pub(super) fn open(path: &Path) -> io::Result<Self> {
        let mut file = File::open(path)?;
        let size = file.metadata()?.len();
        file.seek(SeekFrom::Start(
            size.saturating_sub(size_of::<u64>() as u64),
        ))?;
        let offset = u64::deserialize_reader(&mut file)?;
        let header = read_value(&file, size, offset)?;
        Ok(Self { file, size, header })
    }

    /// Adds the subject's contacts. With `needs_coverage`, it adds the other reports' intervals too.
    pub(super) fn answer_query(
        &self,
        query: &mut ContactQuery,
        boot: Boot,
        needs_coverage: bool,
    ) -> io::Result<()> {
        let header = &self.header;
        let convert_time = |time_us| boot.convert_time(header.boot, time_us);
        let [start_age_s, end_age_s] = [header.start_us, header.end_us]
            .map(|time_us| ReportInterval::compute_age_s(query.now, convert_time(time_us)));
        let range = AgeRange {
            end_age_s,
            start_age_s,
        };
        let index = find_bucket(query.subject_hashes[0], header.bucket_offsets.len());
        let offset = header.bucket_offsets.get(index);
        let Some(&offset) = offset.filter(|_| range.overlaps_range(query.period)) else {
            return Ok(());
        };
        let (records, lists) = self.read_bucket(offset)?;
        for mut record in records.into_iter() {
            if record.robot == query.subject {
                record.convert_times(boot);
                query.add_reports(&record.robot, &record.reports);
            }
        }
        let lists = (lists.into_iter()).filter(|(hash, _)| query.subject_hashes.contains(hash));
        let mut witness_indexes = Vec::from_iter(lists.flat_map(|(_, indexes)| indexes));
        witness_indexes.sort_unstable();
        if witness_indexes.is_empty() && !needs_coverage {
            return Ok(());
        }
        witness_indexes.dedup();
        let (mut report_indexes, mut witness_indexes) =
            (0u32.., witness_indexes.into_iter().peekable());
        for &offset in &header.block_offsets {
            let (robots, intervals): Block = read_value(&self.file, self.size, offset)?;
            let mut intervals = intervals.into_iter().map(|mut interval| {
                interval.end_us = convert_time(interval.end_us);
                let index = report_indexes.next().unwrap_or_default();
                (interval, witness_indexes.next_if_eq(&index).is_some())
            });
            for (robot, count) in &robots {
                query.add_intervals(robot, intervals.by_ref().take(*count as usize));
            }
        }
        Ok(())
    }

    /// Reads all reports, except those of damaged buckets.
    pub(super) fn read_records(&self) -> io::Result<Vec<Record>> {
        let mut records = Vec::new();
        for &offset in &self.header.bucket_offsets {
            match self.read_bucket(offset) {
                Err(error) if error.kind() == ErrorKind::InvalidData => {}
                bucket => records.extend(bucket?.0),
            }
        }
        Ok(records)
    }

    fn read_bucket(&self, offset: u64) -> io::Result<(Vec<Record>, Postings)> {
        let (robots, lists): Bucket = read_value(&self.file, self.size, offset)?;
        let boot = self.header.boot;
        let records = (robots.into_iter()).map(|(robot, reports)| Record {
            robot,
            boot,
            reports,
        });
        Ok((records.collect(), lists))
    }
}

fn read_value<T: BorshDeserialize>(mut file: &File, file_size: u64, offset: u64) -> io::Result<T> {
    let create_error =
        || codec::create_data_error(format_args!("damaged frame at offset {offset}"));
    file.seek(SeekFrom::Start(offset.min(file_size)))?;
    let frame =
        Frame::read_frame(&mut file, file_size as usize).map_err(|error| match error.kind() {
            ErrorKind::UnexpectedEof => create_error(),
            _ => error,
        })?;
    let bytes = frame
        .verify_bytes(CHECKSUM_DOMAIN)
        .ok_or_else(create_error)?;
    codec::decode(bytes, bytes.len()).map_err(|_| create_error())
}
