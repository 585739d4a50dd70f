//! The rows of a list or a table of robot IDs.

use qlease_core::RobotId;

/// The syntax of one text.
#[derive(Default)]
pub(crate) struct IdList {
    pub(crate) rows: Vec<Row>,
    /// The rows above the header of a table.
    pub(crate) titles: Vec<String>,
    /// Whether the rows are those of the requested column.
    pub(crate) has_column: bool,
}

/// One line of a list, or one record of a table.
pub(crate) struct Row {
    /// The line on which it starts, or its position in a JSON array, from 1.
    pub(crate) number: u64,
    pub(crate) text: String,
    pub(crate) content: RowContent,
    /// The dropped words that select a robot under another reading: those of a title, an item number,
    /// and the rows that a stray quotation mark has joined into one cell.
    pub(crate) dropped_words: Vec<RobotId>,
}

pub(crate) enum RowContent {
    /// Valid IDs, each of which may also be an ordinary word.
    Words(Vec<RobotId>),
    /// The ID of a robot in qlease's own output.
    Robot(RobotId),
    /// Anything else.
    Text,
}

/// The name and the cells of a column.
pub(crate) type Column = (String, Vec<String>);

impl Row {
    pub(super) fn new(number: u64, text: String, content: RowContent) -> Self {
        Self {
            number,
            text,
            content,
            dropped_words: Vec::new(),
        }
    }

    /// Returns the words that must be IDs.
    pub(crate) fn get_words(&self) -> &[RobotId] {
        match &self.content {
            RowContent::Words(words) => words,
            RowContent::Robot(id) => std::slice::from_ref(id),
            RowContent::Text => &[],
        }
    }
}
