//! A whole state as the start of a log, in place of the genesis state and the entries up to it.
//!
//! A base state is a function of the log's head, so correct replicas give equal pages. A cluster whose
//! log starts at one keeps its pages, from which every backup of that cluster replays.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use qlease_core::{ClusterId, Digest, Height, Statement, codec};

use crate::limits::PAGE_SIZE_BYTES;
use crate::records::{BASE_KEY_PREFIX, StateRecord, decode_record};
use crate::{
    Genesis, GenesisError, LogHead, RecordChange, RecordSource, Registry, StorageError, Table,
};

/// The records of [`Table::State`], by key.
pub type StateRecords = BTreeMap<Vec<u8>, Vec<u8>>;

/// Consecutive values of [`Table::State`], in key order.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct StatePage {
    values: Vec<Vec<u8>>,
}

/// Fills a [`StatePage`].
#[derive(Debug, Default)]
pub struct StatePageBuilder {
    page: StatePage,
    byte_count: usize,
}

/// Names a base state.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LogStart {
    /// The last decision that the state reflects.
    pub head: LogHead,
    /// The number of its pages.
    pub page_count: u32,
    /// The end of the hash chain over its pages.
    pub state_hash: Digest,
}

/// What a replica signs, with its identity key, for a state of its own.
#[derive(Clone, Copy, Debug, BorshSerialize)]
pub struct StateStatement(pub ClusterId, pub LogStart);

impl Statement for StateStatement {
    const DOMAIN: &'static str = "qlease/state";
}

/// The state from which a log replays.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum LogOrigin {
    /// The log starts at sequence 1.
    Genesis(Genesis),
    /// The log starts after this head, and these are the pages of the state at it.
    Base(LogHead, Vec<StatePage>),
}

impl StatePageBuilder {
    /// Adds the next stored record, or returns false if the page is full. It omits what a block can
    /// change without a decision, and an earlier base state.
    pub fn add_record(&mut self, key: &[u8], value: &[u8]) -> Result<bool, StorageError> {
        if self.byte_count >= PAGE_SIZE_BYTES {
            return Ok(false);
        }
        if key.starts_with(BASE_KEY_PREFIX) {
            return Ok(true);
        }
        let mut record = decode_record(value)?;
        match &mut record {
            StateRecord::Head(height, _) | StateRecord::TimedHead(height, ..) => {
                *height = Height(0)
            }
            StateRecord::Configuration(configuration) => {
                configuration.next_attestation_keys.clear()
            }
            _ => {}
        }
        let value = codec::encode(&record);
        self.byte_count += size_of::<u32>() + value.len();
        self.page.values.push(value);
        Ok(true)
    }

    /// Returns the page.
    pub fn into_page(self) -> StatePage {
        self.page
    }
}

impl LogStart {
    /// Creates the name of a state at `head` that has no page yet.
    pub fn new(head: LogHead) -> Self {
        Self {
            head,
            page_count: 0,
            state_hash: Digest::ZERO,
        }
    }

    /// Computes the name of the state at `head` that has `pages`.
    pub fn compute(head: LogHead, pages: &[StatePage]) -> Self {
        pages.iter().fold(Self::new(head), Self::add_page)
    }

    /// Returns the name of the state that also has `page`.
    pub fn add_page(self, page: &StatePage) -> Self {
        Self {
            head: self.head,
            page_count: self.page_count + 1,
            state_hash: Digest::compute("qlease/state-page", &(self.state_hash, page)),
        }
    }
}

impl LogOrigin {
    /// Computes the head before the first entry.
    pub fn compute_head(&self) -> LogHead {
        match self {
            Self::Genesis(genesis) => genesis.compute_head(),
            Self::Base(head, _) => *head,
        }
    }

    /// Creates the state, and its records by key.
    pub(crate) fn create_state(&self) -> Result<(Registry, StateRecords), GenesisError> {
        let split_change = |change: RecordChange| (change.key, change.value);
        let (head, pages) = match self {
            Self::Genesis(genesis) => {
                let (registry, effects) = Registry::create(genesis)?;
                let records = effects.changes.into_iter().map(split_change);
                return Ok((registry, records.collect()));
            }
            Self::Base(head, pages) => (head, pages),
        };
        let mut records = BTreeMap::new();
        for value in pages.iter().flat_map(|page| &page.values) {
            records.insert(
                decode_record::<StateRecord>(value)?.encode_key(),
                value.clone(),
            );
        }
        let base_records = (0..)
            .zip(pages)
            .map(|(index, page)| StateRecord::BasePage(index, page.clone()))
            .chain([StateRecord::LogStart(LogStart::compute(*head, pages))]);
        records.extend(base_records.map(|record| split_change(record.into())));
        let registry = Registry::restore(&records)?;
        if registry.log_head != *head {
            let cause = "the base state is not the one at its log head".into();
            return Err(StorageError::Inconsistent(cause).into());
        }
        Ok((registry, records))
    }
}

impl Registry {
    /// Computes the head before the first entry that the cluster stores.
    pub fn compute_start_head(&self) -> LogHead {
        (self.lineage.get_start_head()).unwrap_or_else(|| self.genesis.compute_head())
    }

    /// Returns the sequence of that head.
    pub fn get_start_sequence(&self) -> u64 {
        self.lineage.get_start_sequence()
    }

    /// Returns the sequence of the state from which the log replays, with its pruned entries.
    pub fn get_origin_sequence(&self) -> u64 {
        self.lineage
            .log_start
            .map_or(0, |start| start.head.sequence)
    }

    /// Reads that state.
    pub fn read_origin(&self, source: &dyn RecordSource) -> Result<LogOrigin, StorageError> {
        let Some(start) = self.lineage.log_start else {
            return Ok(LogOrigin::Genesis(self.genesis.clone()));
        };
        let pages = (0..start.page_count).map(|index| read_base_page(source, index));
        Ok(LogOrigin::Base(
            start.head,
            pages.collect::<Result<_, _>>()?,
        ))
    }
}

/// Reads the page with `index` of the stored base state. It is empty if there is none.
pub(crate) fn read_base_page(
    source: &dyn RecordSource,
    index: u32,
) -> Result<StatePage, StorageError> {
    let key = StateRecord::BasePage(index, StatePage::default()).encode_key();
    let value = source.get_record(Table::State, &key)?;
    Ok(match value.as_deref().map(decode_record).transpose()? {
        Some(StateRecord::BasePage(_, page)) => page,
        _ => StatePage::default(),
    })
}
