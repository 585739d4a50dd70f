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
    /// and the other cells of a row that is shorter than its header.
    pub(crate) dropped_words: Vec<RobotId>,
    /// The IDs of the rows that a stray quotation mark may have joined into one cell.
    pub(crate) joined_words: Vec<RobotId>,
    pub(crate) free_cells: FreeCells,
}

/// The cells of qlease's own output in which only the registry tells a note from a value.
#[derive(Default)]
pub(crate) struct FreeCells {
    /// The names of the site and the zones.
    pub(crate) names: Vec<String>,
    /// The key and the value of each label.
    pub(crate) labels: Vec<(String, String)>,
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

impl FreeCells {
    pub(crate) fn is_empty(&self) -> bool {
        self.names.is_empty() && self.labels.is_empty()
    }

    pub(super) fn add_names(&mut self, cell: &str) {
        let names = cell.split([',', ';', '|', '\n']).map(str::trim);
        (self.names).extend(names.filter(|name| !name.is_empty()).map(String::from));
    }

    pub(super) fn add_labels(&mut self, cell: &str) {
        let pairs = cell.split(';').filter_map(|label| label.split_once('='));
        (self.labels).extend(pairs.map(|(key, value)| (key.trim().into(), value.trim().into())));
    }
}

impl Row {
    pub(super) fn new(number: u64, text: String, content: RowContent) -> Self {
        Self {
            number,
            text,
            content,
            dropped_words: Vec::new(),
            joined_words: Vec::new(),
            free_cells: FreeCells::default(),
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
