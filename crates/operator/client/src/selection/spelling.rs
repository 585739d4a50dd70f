//! Finds the robot that a word spells, and the closest matches of the words that spell none.

use std::collections::{BTreeMap, BTreeSet};

use qlease_core::RobotId;
use qlease_registry::{RobotFilter, RobotRecord};

use super::lookup::{Lookup, UnknownIds};
use crate::fleet::FleetReader;
use crate::options::REVOCATION_READ_TIMEOUT;
use crate::{CellFailure, Client, ClientError, UnappliedId};

/// Most robots that one read of a search returns: two of the largest sites.
const SEARCH_ROBOT_COUNT_MAX: usize = 20_000;
/// Most unknown IDs that are searched for one by one. For more, one search of all is cheaper.
const SEPARATE_SEARCH_COUNT_MAX: usize = 8;
/// Most edit distances that one plan computes, which take about 0.2 s.
const COMPARISON_COUNT_MAX: usize = 1_000_000;
const SUGGESTION_COUNT_MAX: usize = 3;

/// Robots by the result of [`normalize_id`].
type Candidates = BTreeMap<String, BTreeMap<RobotId, RobotRecord>>;

/// What the registry says about the words of a list.
pub(super) struct Matches {
    pub(super) lookup: Lookup,
    /// Whether a quorum of every cell answered. Otherwise a word that matches no robot may be one.
    pub(super) is_verified: bool,
    pub(super) is_search_complete: bool,
    records: BTreeMap<RobotId, RobotRecord>,
    candidates: Candidates,
}

/// When the registry is searched for other spellings and closest matches.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Search {
    /// Only if a word is unknown.
    UnknownWords,
    Always,
    /// Always, and without a timeout.
    Complete,
}

impl Matches {
    pub(super) fn new(lookup: Lookup) -> Self {
        Self {
            lookup,
            is_verified: true,
            is_search_complete: true,
            records: BTreeMap::new(),
            candidates: Candidates::new(),
        }
    }

    pub(super) fn without_quorum(lookup: Lookup) -> Self {
        Self {
            is_verified: false,
            ..Self::new(lookup)
        }
    }

    /// Returns the robot with the ID `word`, or else the only one that equals it after [`normalize_id`].
    pub(super) fn find_robot(&self, word: &RobotId) -> Option<(&RobotId, &RobotRecord)> {
        let exact_match = self.records.get_key_value(word);
        (exact_match.filter(|(_, record)| self.lookup.is_known(record))).or_else(|| {
            let robots = self.candidates.get(&normalize_id(word.as_str()))?;
            robots.first_key_value().filter(|_| robots.len() == 1)
        })
    }

    /// Returns the record of exactly `word`, which is the default value for an unknown ID.
    pub(super) fn get_record(&self, word: &RobotId) -> RobotRecord {
        self.records.get(word).cloned().unwrap_or_default()
    }

    pub(super) fn add_suggestions(&self, unapplied_ids: &mut [UnappliedId]) {
        let id_count = COMPARISON_COUNT_MAX.div_ceil(self.candidates.len().max(1));
        for unapplied in unapplied_ids.iter_mut().take(id_count) {
            let key = unapplied.id.trim_matches(['.', ':', '-', '_']);
            unapplied.suggestions = find_closest_ids(&normalize_id(key), &self.candidates);
        }
    }
}

impl Client {
    /// Returns the records of `ids`, without each ID that a revocation would take for another robot's.
    pub(crate) async fn read_revocable_ids(
        &self,
        ids: BTreeSet<RobotId>,
    ) -> Result<Vec<(RobotId, RobotRecord)>, ClientError> {
        let mut matches = Matches::new(Lookup {
            unknown_ids: UnknownIds::Block,
            accepts_blocked_ids: false,
        });
        let reader = FleetReader::new(self.clone().into());
        (reader.match_spellings(ids.clone(), Search::UnknownWords, &mut matches)).await;
        reader.require_complete(Ok(()))?;
        let exact_ids =
            (ids.iter()).filter(|id| matches.find_robot(id).is_none_or(|(found, _)| found == *id));
        Ok(Vec::from_iter(
            exact_ids.map(|id| (id.clone(), matches.get_record(id))),
        ))
    }
}

impl FleetReader {
    /// Adds the records of `words` to `matches`.
    pub(super) async fn read_exact_ids(
        &self,
        words: impl IntoIterator<Item = RobotId>,
        matches: &mut Matches,
    ) {
        let mut words = BTreeSet::from_iter(words);
        words.retain(|word| !matches.records.contains_key(word));
        if !words.is_empty() {
            let robots = self.read_robots(Vec::from_iter(words)).await;
            matches.records.extend(robots);
        }
        matches.is_verified = self.is_complete();
    }

    /// Does [`Self::read_exact_ids`], and adds the robots that may resemble the unknown `words`.
    pub(super) async fn match_spellings(
        &self,
        words: BTreeSet<RobotId>,
        search: Search,
        matches: &mut Matches,
    ) {
        self.read_exact_ids(words.iter().cloned(), matches).await;
        let (known_words, unknown_words): (Vec<_>, Vec<_>) =
            (words.iter()).partition(|word| matches.find_robot(word).is_some());
        if unknown_words.is_empty() && search == Search::UnknownWords {
            return;
        }
        let keys =
            BTreeSet::from_iter(unknown_words.iter().map(|word| normalize_id(word.as_str())));
        let lookup = matches.lookup;
        let must_finish =
            search == Search::Complete || known_words.is_empty() || lookup.accepts_unknown_ids();
        let candidates = &mut matches.candidates;
        if must_finish {
            while let Err(failures) = self.search_candidates(&keys, lookup, candidates).await {
                (failures.into_iter()).for_each(|failure| self.add_failure(failure));
            }
            (matches.is_search_complete, matches.is_verified) = (true, self.is_complete());
        } else {
            // The search of a large fleet must not hold back the robots that are identified.
            let search = self.search_candidates(&keys, lookup, candidates);
            let result = tokio::time::timeout(REVOCATION_READ_TIMEOUT, search).await;
            matches.is_search_complete = matches!(result, Ok(Ok(())));
        }
    }

    /// Adds the robots that may resemble one of `keys` to `candidates`, as it reads them.
    async fn search_candidates(
        &self,
        keys: &BTreeSet<String>,
        lookup: Lookup,
        candidates: &mut Candidates,
    ) -> Result<(), Vec<CellFailure>> {
        // An unknown ID that is accepted gets no suggestions, so only its other spellings matter.
        let needs_suggestions = !lookup.accepts_unknown_ids();
        if needs_suggestions
            && self
                .read_candidates("", None, lookup, candidates)
                .await?
                .is_none()
        {
            return Ok(());
        }
        let keys: Vec<&str> = keys.iter().map(String::as_str).collect();
        let substrings = match keys[..] {
            [first, .., last] if keys.len() > SEPARATE_SEARCH_COUNT_MAX => {
                vec![find_common_prefix(first, last)]
            }
            _ => keys.clone(),
        };
        for substring in substrings {
            let mut cursor = self
                .read_candidates(substring, None, lookup, candidates)
                .await?;
            while cursor.is_some() {
                cursor = self
                    .read_candidates(substring, cursor, lookup, candidates)
                    .await?;
            }
        }
        // One mistyped character leaves one half of an ID intact.
        for key in keys.into_iter().take(SEPARATE_SEARCH_COUNT_MAX) {
            if needs_suggestions && !candidates.contains_key(key) {
                let (first_half, second_half) = key.split_at(key.len() / 2);
                self.read_candidates(second_half, None, lookup, candidates)
                    .await?;
                self.read_candidates(first_half, None, lookup, candidates)
                    .await?;
            }
        }
        Ok(())
    }

    /// Adds one page of the robots whose ID contains `substring`, and returns the next cursor.
    async fn read_candidates(
        &self,
        substring: &str,
        cursor: Option<RobotId>,
        lookup: Lookup,
        candidates: &mut Candidates,
    ) -> Result<Option<RobotId>, Vec<CellFailure>> {
        let filter = RobotFilter {
            id_substring: substring.into(),
            ..RobotFilter::default()
        };
        let (robots, next_cursor) = self
            .read_robot_page(&filter, cursor, SEARCH_ROBOT_COUNT_MAX)
            .await?;
        for (robot_id, record) in robots {
            if lookup.is_known(&record) {
                candidates
                    .entry(normalize_id(robot_id.as_str()))
                    .or_default()
                    .insert(robot_id, record);
            }
        }
        Ok(next_cursor)
    }
}

/// Removes letter case, and the full stop that ends a sentence.
fn normalize_id(text: &str) -> String {
    text.strip_suffix('.').unwrap_or(text).to_ascii_lowercase()
}

fn find_common_prefix<'a>(left: &'a str, right: &str) -> &'a str {
    let pairs = left.bytes().zip(right.bytes());
    &left[..pairs.take_while(|(left, right)| left == right).count()]
}

/// Ranks by edit distance, and first the IDs that differ only in characters that look alike.
fn find_closest_ids(key: &str, candidates: &Candidates) -> Vec<RobotId> {
    let fold_byte = |byte| match byte {
        b'o' => b'0',
        b'i' | b'l' => b'1',
        b'_' | b' ' => b'-',
        _ => byte,
    };
    let distance_max = key.len().div_ceil(3).min(4);
    let mut matches = Vec::new();
    for (candidate, robots) in candidates {
        let length_difference = candidate.len().abs_diff(key.len());
        let distance = if candidate
            .bytes()
            .map(fold_byte)
            .eq(key.bytes().map(fold_byte))
        {
            0
        } else if !key.is_empty() && candidate.ends_with(key) {
            length_difference.min(distance_max)
        } else if length_difference <= distance_max {
            strsim::osa_distance(candidate, key)
        } else {
            continue;
        };
        if distance <= distance_max {
            matches.extend(robots.keys().map(|robot_id| (distance, robot_id)));
        }
    }
    matches.sort_by_key(|(distance, _)| *distance);
    matches.truncate(SUGGESTION_COUNT_MAX);
    matches
        .into_iter()
        .map(|(_, robot_id)| robot_id.clone())
        .collect()
}
