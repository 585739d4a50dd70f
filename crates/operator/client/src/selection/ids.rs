//! Decides which robots the IDs of a selector name.
//!
//! A text selects robots only if all of it is understood: every word is the ID of a robot, or has a
//! digit and is reported as unknown. Any other word may be "not" in some language, so it selects no
//! robot at all, and the operator chooses from an [`AmbiguousList`]. The only text that is skipped is
//! the title and the other columns of a table whose column the operator has named.

use std::collections::{BTreeMap, BTreeSet};

use qlease_core::RobotId;
use qlease_registry::{EntryError, RobotRecord, RobotStatus};

use super::lookup::{Lookup, UnknownIds};
use super::notes::KnownNames;
use super::spelling::{Matches, Search};
use crate::fleet::FleetReader;
use crate::input::{IdList, Row, RowContent, is_mistyped_id, read_id_list, resembles_id};
use crate::options::REVOCATION_READ_TIMEOUT;
use crate::{
    AmbiguousList, ChangePlan, CorrectedId, InputError, RobotOperation, Selector, UnappliedCause,
    UnappliedId,
};

/// The syntax of all IDs of a selector.
pub(super) struct SelectorLists<'a> {
    pub(super) selector: &'a Selector,
    /// The list of each element of `selector.ids`.
    pub(super) lists: Vec<IdList>,
    /// The literal elements that are not valid IDs.
    invalid_ids: Vec<UnappliedId>,
    /// Empty without a quorum, or if no row has a name.
    known_names: KnownNames,
    /// Whether a stale state has shown that no name or label of qlease's own output has a note.
    has_checked_cells: bool,
}

impl FleetReader {
    /// Returns the robots that the IDs of `selector` name, in ID order. Adds all other IDs to `plan`.
    pub(crate) async fn identify_robots(
        &self,
        selector: &Selector,
        lookup: Lookup,
        plan: &mut ChangePlan,
    ) -> Result<Vec<(RobotId, RobotRecord)>, InputError> {
        let mut lists = SelectorLists::read(selector)?;
        if lists
            .iter_rows()
            .any(|(_, row)| !row.free_cells.names.is_empty())
        {
            lists.known_names = KnownNames::new(&self.list_names().await);
        }
        let mut matches = self.match_lists(&lists, lookup).await;
        let has_better_column = self.has_better_column(&lists, &matches).await;
        if has_better_column || lists.is_ambiguous(&matches) {
            // This search has no timeout, so it can find a spelling that the first one missed.
            self.match_mentions(&lists, &mut matches).await;
            if has_better_column || lists.is_ambiguous(&matches) {
                return Err(AmbiguousList::new(&lists, &matches).into());
            }
        }
        let mut robots = BTreeMap::new();
        plan.not_applied.clone_from(&lists.invalid_ids);
        for word in lists.collect_words() {
            match matches.find_robot(&word) {
                Some((id, record)) => {
                    robots.insert(id.clone(), record.clone());
                    if *id != word {
                        let (given, id) = (word.to_string(), id.clone());
                        plan.corrected_ids.push(CorrectedId { given, id });
                    }
                }
                None if lookup.accepts_unknown_ids() => {
                    robots.insert(word.clone(), matches.get_record(&word));
                }
                None => {
                    let message = describe_unknown_id(&word, &matches);
                    plan.add_unapplied_id(&word, UnappliedCause::Unknown, message);
                }
            }
        }
        matches.add_suggestions(&mut plan.not_applied);
        // Only a robot shows that the column holds IDs, and not the keys of a database.
        plan.options.block_unknown_ids &=
            matches.is_verified || selector.column.is_none() || lists.has_robot(&matches, |_| true);
        plan.skipped_titles = lists.list_titles();
        Ok(Vec::from_iter(robots))
    }

    /// Returns the IDs to revoke without a quorum. The state of f + 1 replicas is authentic but may be
    /// stale, so it only shows whether the text is ambiguous, and removes no ID.
    pub(crate) async fn list_ids_without_quorum(
        &self,
        selector: &Selector,
        plan: &mut ChangePlan,
    ) -> Result<Vec<RobotId>, InputError> {
        let lookup = Lookup::new(&RobotOperation::Revoke, plan.options);
        let ids = selector.list_ids(plan, true)?;
        let mut stale_plan = ChangePlan::default();
        let check = self.identify_robots(selector, lookup, &mut stale_plan);
        match tokio::time::timeout(REVOCATION_READ_TIMEOUT, check).await {
            _ if !self.is_complete() => selector.list_unverified_ids(plan),
            Ok(Ok(_)) => Ok(ids),
            // A list without any known robot may name only new ones.
            Ok(Err(InputError::AmbiguousList(mut list)))
                if list.rows.iter().any(|row| !row.ids.is_empty()) =>
            {
                list.is_verified = false;
                Err(InputError::AmbiguousList(list))
            }
            _ => selector.list_unverified_ids(plan),
        }
    }

    async fn match_lists(&self, lists: &SelectorLists<'_>, lookup: Lookup) -> Matches {
        let mut matches = Matches::new(lookup);
        let dropped_words = lists.iter_rows().flat_map(|(_, row)| &row.dropped_words);
        self.read_exact_ids(dropped_words.cloned(), &mut matches)
            .await;
        let mut words = lists.collect_words();
        // These may spell a robot in another letter case.
        for (_, row) in lists.iter_rows() {
            let dropped_ids = row.dropped_words.iter().filter(|word| resembles_id(word));
            words.extend(dropped_ids.chain(&row.joined_words).cloned());
        }
        // Programs read robots by their exact IDs, and must not wait for a search.
        if lookup.unknown_ids == UnknownIds::List && lists.has_only_arguments() {
            self.read_exact_ids(words, &mut matches).await;
        } else {
            let search = match lists.invalid_ids.is_empty() {
                true => Search::UnknownWords,
                false => Search::Always,
            };
            self.match_spellings(words, search, &mut matches).await;
        }
        matches
    }

    /// Returns whether the named column has no robot and another has one, as when it holds database keys.
    async fn has_better_column(&self, lists: &SelectorLists<'_>, matches: &Matches) -> bool {
        if lists.selector.column.is_none() || lists.has_robot(matches, |_| true) {
            return false;
        }
        let mut matches = Matches::new(matches.lookup);
        let words = BTreeSet::from_iter(lists.list_columns().into_iter().flat_map(|(_, ids)| ids));
        self.read_exact_ids(words.clone(), &mut matches).await;
        words.iter().any(|word| matches.find_robot(word).is_some())
    }
}

impl Selector {
    /// Returns the IDs to revoke without any answer of the replicas. Only arguments and qlease's own
    /// output show that a word without a digit is an ID. Adds the invalid ones to `plan`.
    pub fn list_unverified_ids(&self, plan: &mut ChangePlan) -> Result<Vec<RobotId>, InputError> {
        self.list_ids(plan, false)
    }

    /// Lists the words that must be IDs.
    pub(crate) fn list_words(&self) -> Result<BTreeSet<RobotId>, InputError> {
        Ok(SelectorLists::read(self)?.collect_words())
    }

    fn list_ids(
        &self,
        plan: &mut ChangePlan,
        has_checked_cells: bool,
    ) -> Result<Vec<RobotId>, InputError> {
        let lookup = Lookup::new(&RobotOperation::Revoke, plan.options);
        let lists = SelectorLists {
            has_checked_cells,
            ..SelectorLists::read(self)?
        };
        let matches = Matches::without_quorum(lookup);
        if lists.is_ambiguous(&matches) {
            return Err(AmbiguousList::new(&lists, &matches).into());
        }
        // Only a quorum shows that the column holds robots, and not the keys of a database.
        plan.options.block_unknown_ids &= self.column.is_none();
        plan.not_applied.clone_from(&lists.invalid_ids);
        plan.skipped_titles = lists.list_titles();
        Ok(Vec::from_iter(lists.collect_words()))
    }

    /// Returns whether the element of `ids` at `index` is one ID or the arguments, and so no table.
    pub(super) fn is_argument(&self, index: usize) -> bool {
        self.has_literal_ids
            || self.has_arguments && index == 0
            || RobotId::new(&self.ids[index]).is_ok()
    }
}

impl<'a> SelectorLists<'a> {
    /// Text without any row is an error, because ignoring it would widen the selection.
    fn read(selector: &'a Selector) -> Result<Self, InputError> {
        let (mut lists, mut invalid_ids) = (Vec::new(), Vec::new());
        for (index, text) in selector.ids.iter().enumerate() {
            lists.push(match RobotId::new(text) {
                Ok(id) => IdList::from_id(id),
                Err(error) if selector.has_literal_ids => {
                    invalid_ids.push(UnappliedId {
                        id: text.clone(),
                        cause: UnappliedCause::Invalid,
                        message: error.to_string(),
                        suggestions: Vec::new(),
                    });
                    IdList::default()
                }
                Err(_) => {
                    let column = selector.column.as_deref();
                    let list = read_id_list(text, column.filter(|_| !selector.is_argument(index)));
                    if list.rows.iter().all(is_title) {
                        return Err(InputError::NoIds);
                    }
                    list
                }
            });
        }
        Ok(Self {
            selector,
            lists,
            invalid_ids,
            known_names: KnownNames::default(),
            has_checked_cells: false,
        })
    }

    /// Iterates over the rows, each with the index of its list.
    pub(super) fn iter_rows(&self) -> impl Iterator<Item = (usize, &Row)> {
        let lists = self.lists.iter().enumerate();
        lists.flat_map(|(index, list)| list.rows.iter().map(move |row| (index, row)))
    }

    /// Returns the requested column if a text does not have it.
    pub(super) fn find_missing_column(&self) -> Option<&str> {
        let lacks_column =
            |index| !self.selector.is_argument(index) && !self.lists[index].has_column;
        (self.selector.column.as_deref()).filter(|_| (0..self.lists.len()).any(lacks_column))
    }

    /// Returns for each row whether it is not understood.
    pub(super) fn classify_rows<'b>(
        &'b self,
        matches: &'b Matches,
    ) -> impl Iterator<Item = (&'b Row, bool)> {
        let lookup = matches.lookup;
        // `a-1 not a-2` must not block "not", and revoke both robots.
        let accepts_any_argument = lookup.unknown_ids == UnknownIds::List
            || (!matches.is_verified || lookup.unknown_ids == UnknownIds::Block)
                && !self.has_robot(matches, |index| self.selector.is_argument(index));
        self.iter_rows().map(move |(index, row)| {
            let is_id = |word: &RobotId| {
                matches.find_robot(word).is_some()
                    || is_mistyped_id(word) && !lookup.refuses_unknown_ids(matches.is_verified)
                    || accepts_any_argument && self.selector.is_argument(index)
            };
            let mut skipped_words = row.dropped_words.iter().chain(&row.joined_words);
            let hides_robot = skipped_words.any(|word| matches.find_robot(word).is_some())
                || !matches.is_verified
                    && (row.dropped_words.iter().any(resembles_id) || !row.joined_words.is_empty());
            let is_understood = match &row.content {
                RowContent::Words(words) => words.iter().all(is_id),
                RowContent::Robot(id) => match matches.find_robot(id) {
                    Some((_, record)) => !self.known_names.has_note(row, record),
                    None => {
                        matches.is_verified || self.has_checked_cells || row.free_cells.is_empty()
                    }
                },
                RowContent::Text => false,
            };
            (row, !is_understood || hides_robot)
        })
    }

    fn is_ambiguous(&self, matches: &Matches) -> bool {
        self.find_missing_column().is_some()
            || self.classify_rows(matches).any(|(_, is_text)| is_text)
    }

    fn has_robot(&self, matches: &Matches, is_included: impl Fn(usize) -> bool) -> bool {
        let rows = self.iter_rows().filter(|(index, _)| is_included(*index));
        rows.flat_map(|(_, row)| row.get_words())
            .any(|word| matches.find_robot(word).is_some())
    }

    fn has_only_arguments(&self) -> bool {
        (0..self.lists.len()).all(|index| self.selector.is_argument(index))
    }

    fn collect_words(&self) -> BTreeSet<RobotId> {
        let words = self.iter_rows().flat_map(|(_, row)| row.get_words());
        words.cloned().collect()
    }

    fn list_titles(&self) -> Vec<String> {
        Vec::from_iter(self.lists.iter().flat_map(|list| list.titles.clone()))
    }
}

fn is_title(row: &Row) -> bool {
    matches!(&row.content, RowContent::Words(words) if words.is_empty())
}

pub(super) fn describe_unknown_id(word: &RobotId, matches: &Matches) -> String {
    let mut message = EntryError::NotEnrolled.to_string();
    if matches.get_record(word).status == RobotStatus::Revoked {
        message += ", and a revocation blocks this ID";
    }
    if !matches.is_verified {
        message += " in a cell that answered";
    }
    if !matches.is_search_complete {
        message += "; the search for other spellings timed out";
    }
    message
}
