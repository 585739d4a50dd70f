//! Reads the IDs of a selector, and explains the text that is not one.

use std::collections::{BTreeMap, BTreeSet};

use qlease_core::RobotId;
use qlease_registry::{RobotRecord, RobotStatus};

use crate::input::{
    AnnotatedIds, EnrolledWords, IdSource, find_mentioned_ids, list_spellings, read_id_list,
};
use crate::{Client, ClientError, InputError, Selector, UnappliedCause, UnappliedId};

const AMBIGUOUS_ROW_MESSAGE: &str = "this row may be a title, a note, another column or another \
    section, so it selects no robot; put each ID in a row of its own, or in a column named \"id\"";

/// The records that the IDs of a selector refer to.
pub(crate) struct IdRecords {
    /// The valid IDs in order. An unknown ID has the default record.
    pub(crate) robots: Vec<(RobotId, RobotRecord)>,
    /// The text that is not a valid ID.
    pub(crate) invalid_ids: Vec<UnappliedId>,
    /// Every enrolled ID that occurs in pasted text, whatever the list reader took it for.
    pub(crate) mentioned_ids: BTreeSet<RobotId>,
    /// See [`ParsedIds::prose_ids`].
    pub(crate) prose_ids: BTreeSet<RobotId>,
}

/// The result of [`Selector::parse_ids`].
pub(crate) struct ParsedIds {
    pub(crate) robot_ids: Vec<RobotId>,
    pub(crate) invalid_ids: Vec<UnappliedId>,
    /// The `robot_ids` that occur only as words of a title or a note, and must not be blocked.
    pub(crate) prose_ids: BTreeSet<RobotId>,
}

impl Client {
    /// Does [`Selector::parse_ids`], after reading which of the words are IDs of robots.
    pub(crate) async fn read_id_records(
        &self,
        selector: &Selector,
        annotated_ids: AnnotatedIds,
    ) -> Result<IdRecords, ClientError> {
        let texts = selector.ids.iter();
        let texts = texts.filter(|text| RobotId::new(text).is_err());
        let mut mentioned_ids =
            BTreeSet::from_iter(texts.flat_map(|text| find_mentioned_ids(text)));
        let spellings = mentioned_ids
            .iter()
            .flat_map(|id| list_spellings(id.as_str()));
        let words = Vec::from_iter(BTreeSet::from_iter(spellings));
        let mut records = BTreeMap::from_iter(self.get_robots_with_ids(words).await?);
        let enrolled_ids = records
            .iter()
            .filter(|(_, record)| record.status != RobotStatus::Unenrolled);
        let enrolled = EnrolledWords(
            enrolled_ids.map(|(id, _)| id.clone()).collect(),
            IdSource::Registry,
        );
        mentioned_ids.retain(|id| enrolled.0.contains(id));

        let ParsedIds {
            robot_ids,
            invalid_ids,
            prose_ids,
        } = selector.parse_ids(&enrolled, annotated_ids)?;
        let unread_ids = robot_ids.iter().filter(|id| !records.contains_key(*id));
        records.extend(
            self.get_robots_with_ids(unread_ids.cloned().collect())
                .await?,
        );
        let robots = robot_ids.iter().filter_map(|id| records.remove_entry(id));
        Ok(IdRecords {
            robots: robots.collect(),
            invalid_ids,
            mentioned_ids,
            prose_ids,
        })
    }
}

impl Selector {
    /// Returns the valid IDs in order and without duplicates, and the invalid ones. Text without any
    /// ID is an error, because ignoring it would widen the selection.
    pub(crate) fn parse_ids(
        &self,
        enrolled: &EnrolledWords,
        annotated_ids: AnnotatedIds,
    ) -> Result<ParsedIds, InputError> {
        // How often each item occurs outside titles and notes.
        let mut words = BTreeMap::<String, usize>::new();
        let mut annotated_ids_by_note = BTreeMap::<_, Vec<_>>::new();
        for text in &self.ids {
            let list = read_id_list(text, enrolled, annotated_ids);
            for item in list.items {
                *words.entry(item).or_default() += 1;
            }
            for item in list.prose_items {
                words
                    .entry(item)
                    .and_modify(|count| *count = count.saturating_sub(1));
            }
            for (note, ids) in list.notes {
                annotated_ids_by_note.entry(note).or_default().extend(ids);
            }
        }
        if words.is_empty() {
            return Err(InputError::NoIds);
        }
        let (mut robot_ids, mut invalid_ids) = (Vec::new(), Vec::new());
        let mut prose_ids = BTreeSet::new();
        for (word, count) in words {
            match RobotId::new(&word) {
                Ok(robot_id) => {
                    if count == 0 {
                        prose_ids.insert(robot_id.clone());
                    }
                    robot_ids.push(robot_id);
                }
                Err(error) => invalid_ids.push(UnappliedId {
                    message: match annotated_ids_by_note.get(&word) {
                        Some(ids) => describe_note(ids),
                        None if is_row(&word) => AMBIGUOUS_ROW_MESSAGE.into(),
                        None => error.to_string(),
                    },
                    id: word,
                    cause: UnappliedCause::Invalid,
                    suggestions: Vec::new(),
                }),
            }
        }
        Ok(ParsedIds {
            robot_ids,
            invalid_ids,
            prose_ids,
        })
    }
}

/// Returns whether `item` has several words or cells.
pub(crate) fn is_row(item: &str) -> bool {
    item.contains([' ', '\t', ',', ';', '|'])
}

fn describe_note(annotated_ids: &[String]) -> String {
    format!(
        "the selection includes {} in spite of this note, which itself selects no robot",
        annotated_ids.join(", ")
    )
}
