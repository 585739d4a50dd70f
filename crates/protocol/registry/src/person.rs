//! The signed-in person for whom a shared console made a decision.
//!
//! The name is a prefix of the reason, so the signature covers it and every release displays it.
//! Like the rest of the reason, it is a statement by the author's key. A typed reason that starts
//! like the prefix is escaped, so that it names nobody.

use std::str::FromStr;

use borsh::BorshSerialize;
use serde::Serialize;

const PREFIX: &str = "[signed in: ";
const ESCAPE: char = '\\';
const SEPARATOR: &str = "] ";
/// The longest email address, in bytes.
const PERSON_SIZE_MAX: usize = 254;

/// An email address or user name. It has no white space, so it cannot contain the separator.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, Serialize)]
pub struct Person(String);

/// The text is not a [`Person`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("expected 1 to {PERSON_SIZE_MAX} bytes without white space or control characters")]
pub struct InvalidPersonError;

impl FromStr for Person {
    type Err = InvalidPersonError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        is_valid_person(text)
            .then(|| Self(text.into()))
            .ok_or(InvalidPersonError)
    }
}

/// Returns the reason to sign, from which [`split_reason`] recovers exactly `person` and `text`.
pub fn encode_reason(person: Option<&Person>, text: &str) -> String {
    match person {
        Some(Person(name)) => format!("{PREFIX}{name}{SEPARATOR}{text}"),
        None if needs_escape(text) => format!("{ESCAPE}{text}"),
        None => text.into(),
    }
}

/// Splits a decision's `reason` into the signed-in person, if it names one, and the rest.
pub fn split_reason(reason: &str) -> (Option<&str>, &str) {
    if let Some(text) = reason
        .strip_prefix(ESCAPE)
        .filter(|text| needs_escape(text))
    {
        return (None, text);
    }
    let parts = reason
        .strip_prefix(PREFIX)
        .and_then(|rest| rest.split_once(SEPARATOR));
    match parts {
        Some((person, rest)) if is_valid_person(person) => (Some(person), rest),
        _ => (None, reason),
    }
}

fn needs_escape(text: &str) -> bool {
    text.trim_start_matches(ESCAPE).starts_with(PREFIX)
}

fn is_valid_person(text: &str) -> bool {
    (1..=PERSON_SIZE_MAX).contains(&text.len())
        && !text.contains(|character: char| character.is_whitespace() || character.is_control())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn person_and_text_are_recovered_whatever_the_text() {
        let person: Person = "lead@example.com".parse().unwrap();
        for text in [
            "",
            r"\spill",
            "[signed in: x@y] z",
            r"\[signed in: x@y] z",
            r"\\[signed in: ",
        ] {
            for person in [None, Some(&person)] {
                let expected = (person.map(|person| person.0.as_str()), text);
                assert_eq!(split_reason(&encode_reason(person, text)), expected);
            }
        }
    }
}
