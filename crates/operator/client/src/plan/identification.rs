//! Finds the robot that each given ID means, and the closest matches of the IDs that mean none.

use std::collections::{BTreeMap, BTreeSet};

use qlease_core::RobotId;
use qlease_registry::{EntryError, RobotFilter, RobotRecord, RobotStatus};

use super::{ChangePlan, CorrectedId, REVOCATION_READ_TIMEOUT, UnappliedCause};
use crate::input::{AnnotatedIds, find_mentioned_ids, has_digit};
use crate::selection::{IdRecords, is_row};
use crate::{Client, ClientError, Selector};

/// Most robots that one read of a search returns: two of the largest sites.
const SEARCH_ROBOT_COUNT_MAX: usize = 20_000;
/// Most unknown IDs that are searched for one by one. For more, one search of all is cheaper.
const SEPARATE_SEARCH_COUNT_MAX: usize = 8;
/// Most edit distances that one plan computes, which take about 0.2 s.
const COMPARISON_COUNT_MAX: usize = 1_000_000;
const SUGGESTION_COUNT_MAX: usize = 3;

/// Which doubtful IDs an operation applies to.
#[derive(Clone, Copy)]
pub(super) struct Lookup {
    pub(super) annotated_ids: AnnotatedIds,
    pub(super) accepts_unknown_ids: bool,
    pub(super) accepts_blocked_ids: bool,
}

/// Robots by the result of [`normalize_id`].
type Candidates = BTreeMap<String, BTreeMap<RobotId, RobotRecord>>;

impl Lookup {
    fn is_known(self, record: &RobotRecord) -> bool {
        match record.status {
            RobotStatus::Active | RobotStatus::Retired => true,
            RobotStatus::Revoked => record.enrolment.is_some() || self.accepts_blocked_ids,
            RobotStatus::Unenrolled => false,
        }
    }
}

impl Client {
    /// Returns the robots that the IDs of `selector` mean, in ID order. Adds all other IDs to `plan`.
    pub(super) async fn identify_robots(
        &self,
        selector: &Selector,
        lookup: Lookup,
        plan: &mut ChangePlan,
    ) -> Result<Vec<(RobotId, RobotRecord)>, ClientError> {
        let IdRecords {
            robots,
            invalid_ids,
            mentioned_ids,
            prose_ids,
        } = self.read_id_records(selector, lookup.annotated_ids).await?;
        plan.not_applied = invalid_ids;
        let mut candidates = Candidates::new();
        let mut robots = self
            .match_spellings(robots, &prose_ids, lookup, plan, &mut candidates)
            .await?;
        plan.name_unselected_ids(mentioned_ids, &robots, &candidates);
        if lookup.annotated_ids == AnnotatedIds::Report {
            plan.exclude_all_if_ambiguous(&mut robots);
        }
        Ok(robots.into_iter().collect())
    }

    /// Returns the known `robots`, and those that the others spell differently. Adds the rest to `plan`,
    /// and the robots that it searched to `candidates`.
    async fn match_spellings(
        &self,
        robots: Vec<(RobotId, RobotRecord)>,
        prose_ids: &BTreeSet<RobotId>,
        lookup: Lookup,
        plan: &mut ChangePlan,
        candidates: &mut Candidates,
    ) -> Result<BTreeMap<RobotId, RobotRecord>, ClientError> {
        let (mut robots, unknown_robots): (BTreeMap<_, _>, BTreeMap<_, _>) = robots
            .into_iter()
            .partition(|(_, record)| lookup.is_known(record));
        if unknown_robots.is_empty() && plan.not_applied.is_empty() {
            return Ok(robots);
        }

        let keys = unknown_robots
            .keys()
            .map(|robot_id| normalize_id(robot_id.as_str()))
            .collect();
        let search = self.search_candidates(keys, lookup, candidates);
        // The search of a large fleet must not hold back the robots that are identified.
        let is_search_complete = if robots.is_empty() || lookup.accepts_unknown_ids {
            search.await.map(|()| true)?
        } else {
            matches!(
                tokio::time::timeout(REVOCATION_READ_TIMEOUT, search).await,
                Ok(Ok(()))
            )
        };
        for (given_id, record) in unknown_robots {
            if let Some((id, record)) = find_unique_match(&given_id, candidates) {
                robots.insert(id.clone(), record.clone());
                // The search finds the given ID itself if its robot enrolled after the first read.
                if *id != given_id {
                    plan.corrected_ids.push(CorrectedId {
                        given: given_id.to_string(),
                        id: id.clone(),
                    });
                }
            } else if lookup.accepts_unknown_ids && !prose_ids.contains(&given_id) {
                robots.insert(given_id, record);
            } else {
                let mut message = EntryError::NotEnrolled.to_string();
                if record.status == RobotStatus::Revoked {
                    message += ", and a revocation blocks this ID";
                }
                if lookup.accepts_unknown_ids {
                    message += "; this word may be a title or a note, so put it in its own row to block it";
                }
                if !is_search_complete {
                    message += "; the search for other spellings timed out";
                }
                plan.add_unapplied_id(&given_id, UnappliedCause::Unknown, message);
            }
        }
        let suggested_id_count = COMPARISON_COUNT_MAX.div_ceil(candidates.len().max(1));
        for unapplied in plan.not_applied.iter_mut().take(suggested_id_count) {
            unapplied.suggestions = find_closest_ids(&normalize_id(&unapplied.id), candidates);
        }
        Ok(robots)
    }

    /// Adds the robots that may resemble one of `keys` to `candidates`, as it reads them.
    async fn search_candidates(
        &self,
        keys: BTreeSet<String>,
        lookup: Lookup,
        candidates: &mut Candidates,
    ) -> Result<(), ClientError> {
        // An unknown ID that is accepted gets no suggestions, so only its other spellings matter.
        let needs_suggestions = !lookup.accepts_unknown_ids;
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
    ) -> Result<Option<RobotId>, ClientError> {
        let filter = RobotFilter {
            id_substring: substring.into(),
            ..RobotFilter::default()
        };
        let page = self
            .get_robot_page(&filter, cursor, SEARCH_ROBOT_COUNT_MAX)
            .await?;
        for (robot_id, record) in page.robots {
            if lookup.is_known(&record) {
                candidates
                    .entry(normalize_id(robot_id.as_str()))
                    .or_default()
                    .insert(robot_id, record);
            }
        }
        Ok(page.next_cursor)
    }
}

impl ChangePlan {
    /// Names each of `mentioned_ids` that is not in `robots`: as a suggestion for the text that is
    /// reported with it, or else in `ignored_ids`. Also suggests the `candidates` that such text
    /// spells differently.
    fn name_unselected_ids(
        &mut self,
        mentioned_ids: BTreeSet<RobotId>,
        robots: &BTreeMap<RobotId, RobotRecord>,
        candidates: &Candidates,
    ) {
        let mut ignored_ids = mentioned_ids.clone();
        ignored_ids.retain(|id| !robots.contains_key(id));
        for unapplied in &mut self.not_applied {
            let (mut ids, other_words): (BTreeSet<_>, _) = find_mentioned_ids(&unapplied.id)
                .into_iter()
                .partition(|word| mentioned_ids.contains(word));
            if unapplied.cause == UnappliedCause::Invalid {
                let matches = other_words
                    .iter()
                    .filter_map(|word| find_unique_match(word, candidates));
                ids.extend(matches.map(|(id, _)| id.clone()));
            }
            ids.retain(|id| !robots.contains_key(id));
            for id in &ids {
                ignored_ids.remove(id);
            }
            if unapplied.cause == UnappliedCause::Invalid && !ids.is_empty() {
                unapplied.suggestions = ids.into_iter().collect();
            }
        }
        self.ignored_ids = ignored_ids.into_iter().collect();
    }

    /// Moves all `robots` to `not_applied` if that has text other than mistyped IDs. Such text may
    /// say which robots must not get the change.
    fn exclude_all_if_ambiguous(&mut self, robots: &mut BTreeMap<RobotId, RobotRecord>) {
        let mut items = self.not_applied.iter().map(|unapplied| &unapplied.id);
        let Some(text) = items.find(|item| is_row(item) || !has_digit(item) || item.ends_with(':'))
        else {
            return;
        };
        let message = format!(
            "the list also has the text \"{text:.60}\", which may exclude this robot; \
             delete that text, and the IDs that must not change"
        );
        self.corrected_ids.clear();
        for robot_id in std::mem::take(robots).into_keys() {
            self.add_unapplied_id(&robot_id, UnappliedCause::Excluded, message.clone());
        }
    }
}

/// Removes letter case, and the punctuation that a sentence or a list puts around an ID.
fn normalize_id(text: &str) -> String {
    text.trim_matches(['.', ':', '-', '_']).to_ascii_lowercase()
}

/// Returns the candidate that equals `id` after [`normalize_id`], if there is exactly one.
fn find_unique_match<'a>(
    id: &RobotId,
    candidates: &'a Candidates,
) -> Option<(&'a RobotId, &'a RobotRecord)> {
    candidates
        .get(&normalize_id(id.as_str()))
        .filter(|matches| matches.len() == 1)
        .and_then(BTreeMap::first_key_value)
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
        b'_' => b'-',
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
