//! Splits a page of the manual into passages and commands, and records which of them a test used.

use std::collections::BTreeSet;

/// The text below one heading.
pub(super) struct Section {
    /// The paragraphs, list items and table rows that no test step has covered.
    uncovered_passages: Vec<String>,
    /// The lines of code blocks and the inline `qlease` commands.
    commands: BTreeSet<String>,
    executed_commands: BTreeSet<String>,
}

pub(super) fn list_headings(page: &str) -> Vec<&str> {
    page.lines().filter_map(parse_heading).collect()
}

fn parse_heading(line: &str) -> Option<&str> {
    Some(line.strip_prefix('#')?.trim_start_matches('#').trim())
}

impl Section {
    pub(super) fn new(page: &str, heading: &str) -> Self {
        let lines = page
            .lines()
            .skip_while(|line| parse_heading(line) != Some(heading))
            .skip(1)
            .take_while(|line| parse_heading(line).is_none());
        let (mut passages, mut commands) = (vec![String::new()], BTreeSet::new());
        let mut is_in_code_block = false;
        for line in lines.map(str::trim) {
            let is_item = line.starts_with("- ")
                || line
                    .split_once(". ")
                    .is_some_and(|(number, _)| number.parse::<u8>().is_ok());
            if line.starts_with("```") {
                is_in_code_block = !is_in_code_block;
            } else if is_in_code_block {
                commands.insert(line.to_owned());
            } else if line.starts_with("|-") {
                // The previous row is the table's header.
                passages.pop();
            } else if line.is_empty() || line.starts_with('|') || is_item {
                passages.push(line.to_owned());
            } else {
                *passages.last_mut().unwrap() += &format!(" {line}");
            }
        }
        passages.retain(|passage| !passage.is_empty());
        let code_spans = passages
            .iter()
            .flat_map(|passage| passage.split('`').skip(1).step_by(2));
        commands.extend(
            code_spans
                .filter(|code| code.starts_with("qlease "))
                .map(str::to_owned),
        );
        Self {
            uncovered_passages: passages,
            commands,
            executed_commands: BTreeSet::new(),
        }
    }

    /// Marks the one passage that contains `text`. `sentence_count` detects additions to it.
    #[track_caller]
    pub(super) fn cover_passage(&mut self, text: &str, sentence_count: usize) {
        let matches: Vec<_> = self
            .uncovered_passages
            .extract_if(.., |passage| passage.contains(text))
            .collect();
        assert_eq!(matches.len(), 1, "passages with {text:?}: {matches:#?}");
        // The first word may be the number of a list item.
        let words = matches[0].split(' ').skip(1);
        let actual_count = words
            .filter(|word| word.trim_end_matches('*').ends_with('.'))
            .count();
        assert_eq!(
            actual_count, sentence_count,
            "extend the test to cover all of {matches:?}"
        );
    }

    /// Returns the first command that starts with `prefix`, and marks it as executed.
    #[track_caller]
    pub(super) fn take_command(&mut self, prefix: &str) -> String {
        let Some(command) = self
            .commands
            .iter()
            .find(|command| command.starts_with(prefix))
        else {
            panic!("no command starts with {prefix:?}: {:#?}", self.commands);
        };
        self.executed_commands.insert(command.clone());
        command.clone()
    }

    pub(super) fn list_uncovered(&self) -> Vec<&String> {
        let commands = self.commands.difference(&self.executed_commands);
        self.uncovered_passages.iter().chain(commands).collect()
    }
}

#[test]
fn every_kind_of_addition_is_uncovered() {
    let page = "# A\n\nFirst.\n\n## B\n\n| Header |\n|---|\n| Old. |\n| Row. |\n\n1. Run `qlease\n   x`.\n\n```sh\nqlease y\n```\n";
    let mut section = Section::new(page, "B");
    section.cover_passage("Old", 1);
    assert_eq!(
        section.list_uncovered(),
        ["| Row. |", "1. Run `qlease x`.", "qlease x", "qlease y"]
    );
}
