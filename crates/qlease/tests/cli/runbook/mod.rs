//! Carries out every remedy of `docs/runbook.md` on real processes, with the page's own commands.
//!
//! Each section has one test, which fails if the section has a passage or command that it did not
//! use. Those tests need a pseudoterminal and mounts, so `.ci/run` runs them.

mod monitoring;
mod page;
mod recovery;
mod replicas;
mod robots;

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::process::Command;

use qlease_fixtures::wait_until;
use serde_json::Value;

use self::page::{Section, list_headings};
use crate::environment::assert_contains;
use crate::harness::{PROGRAM, TestCluster};

const RUNBOOK: &str = include_str!("../../../../../docs/runbook.md");
const ALERTS: &str = include_str!("../../../../../deploy/prometheus/alerts.yml");

#[test]
fn every_section_has_a_test() {
    let sources = [
        include_str!("monitoring.rs"),
        include_str!("recovery.rs"),
        include_str!("replicas.rs"),
        include_str!("robots.rs"),
    ]
    .concat();
    for heading in &list_headings(RUNBOOK)[1..] {
        assert!(
            sources.contains(&format!("Incident::start({heading:?})")),
            "no test covers {heading:?}"
        );
    }
}

#[test]
fn every_alert_leads_to_a_section() {
    for (_, alert) in ALERTS
        .lines()
        .filter_map(|line| line.split_once("- alert: "))
    {
        let row = RUNBOOK
            .lines()
            .find(|line| line.contains(&format!("`{alert}`")))
            .expect(alert);
        let has_link = |heading: &&str| {
            row.contains(&format!("(#{})", heading.to_lowercase().replace(' ', "-")))
        };
        assert!(list_headings(RUNBOOK).iter().any(has_link), "{row}");
    }
    let mut introduction = Section::new(RUNBOOK, "Runbook");
    // The test of the section "No quorum" runs both commands.
    introduction.cover_passage("Start with", 2);
    introduction.take_command("qlease status");
    introduction.take_command("qlease doctor");
    for passage in introduction.list_uncovered() {
        assert_contains(passage, "| `Qlease");
    }
}

/// A cluster, and an operator who follows one section.
struct Incident {
    cluster: TestCluster,
    section: Section,
    /// The values of the words in commands that an operator replaces.
    placeholders: BTreeMap<&'static str, String>,
}

impl Incident {
    fn start(heading: &str) -> Self {
        let incident = Self {
            cluster: TestCluster::start(),
            section: Section::new(RUNBOOK, heading),
            placeholders: BTreeMap::new(),
        };
        incident.wait_for_all_replicas();
        incident
    }

    fn get_path(&self, name: &str) -> PathBuf {
        self.cluster.directory.path().join(name)
    }

    fn set_placeholder(&mut self, word: &'static str, value: impl Into<String>) {
        self.placeholders.insert(word, value.into());
    }

    /// Runs the section's command that starts with `prefix`, and returns its output.
    #[track_caller]
    fn run_command(&mut self, prefix: &str, expected_code: i32) -> String {
        self.run_with_arguments(prefix, "", expected_code)
    }

    /// Completes a command that the page only names.
    #[track_caller]
    fn run_with_arguments(&mut self, prefix: &str, arguments: &str, expected_code: i32) -> String {
        let command = self.section.take_command(prefix);
        self.run_in_terminal(&format!("{command} {arguments}"), expected_code)
    }

    /// Runs a shell command in a pseudoterminal, and confirms its question.
    #[track_caller]
    fn run_in_terminal(&self, command: &str, expected_code: i32) -> String {
        let words: Vec<_> = command
            .split(' ')
            .map(|word| self.placeholders.get(word).map_or(word, String::as_str))
            .collect();
        let program_directory = Path::new(PROGRAM).parent().unwrap().display();
        let output = Command::new("sh")
            .args([
                "-c",
                "echo y | script --quiet --return --command \"$0\" /dev/null",
                &words.join(" "),
            ])
            .current_dir(self.cluster.directory.path())
            .env(
                "PATH",
                format!("{program_directory}:{}", std::env::var("PATH").unwrap()),
            )
            .env("QLEASE_CONFIG", "operator.toml")
            .output()
            .unwrap();
        let text = String::from_utf8(output.stdout).unwrap();
        assert_eq!(
            output.status.code(),
            Some(expected_code),
            "{command}\n{text}"
        );
        text
    }

    /// Waits until the output of `qlease status` meets a condition.
    #[track_caller]
    fn wait_for_status(&self, description: &str, is_met: impl Fn(&Value) -> bool) {
        wait_until(description, || {
            is_met(
                &self
                    .cluster
                    .run_command("status --timeout 3 --output json")
                    .parse_json(),
            )
        });
    }

    #[track_caller]
    fn wait_for_all_replicas(&self) {
        self.wait_for_status("seven replicas are ready", |status| {
            status["ready_count"] == 7
        });
    }

    #[track_caller]
    fn assert_covered(&self) {
        let uncovered = self.section.list_uncovered();
        assert!(uncovered.is_empty(), "no test step covers {uncovered:#?}");
    }
}

/// Returns the first decision digest or key hash in a command's output.
#[track_caller]
fn find_digest(output: &str) -> &str {
    output
        .split(|character: char| !character.is_ascii_hexdigit())
        .find(|word| word.len() == 64)
        .expect(output)
}
