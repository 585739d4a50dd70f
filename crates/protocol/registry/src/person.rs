//! The signed-in person for whom a shared console made a decision.
//!
//! The name is a prefix of the reason, so the signature covers it and every release displays it.
//! Like the rest of the reason, it is a statement by the author's key.

use std::str::FromStr;

use serde::Serialize;

const PREFIX: &str = "[signed in: ";
const SEPARATOR: &str = "] ";
/// The longest email address, in bytes.
const PERSON_SIZE_MAX: usize = 254;

/// An email address or user name. It has no white space, so it cannot contain the separator.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Person(String);

/// The text is not a [`Person`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("expected 1 to {PERSON_SIZE_MAX} bytes without white space or control characters")]
pub struct InvalidPersonError;

impl Person {
    /// Returns `reason` with the prefix that [`split_reason`] removes.
    pub fn attribute_reason(&self, reason: &str) -> String {
        format!("{PREFIX}{}{SEPARATOR}{reason}", self.0)
    }
}

impl FromStr for Person {
    type Err = InvalidPersonError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        is_valid_person(text)
            .then(|| Self(text.into()))
            .ok_or(InvalidPersonError)
    }
}

/// Splits a decision's `reason` into the signed-in person, if it names one, and the rest.
pub fn split_reason(reason: &str) -> (Option<&str>, &str) {
    let parts = reason
        .strip_prefix(PREFIX)
        .and_then(|rest| rest.split_once(SEPARATOR));
    match parts {
        Some((person, rest)) if is_valid_person(person) => (Some(person), rest),
        _ => (None, reason),
    }
}

fn is_valid_person(text: &str) -> bool {
    (1..=PERSON_SIZE_MAX).contains(&text.len())
        && !text.contains(|character: char| character.is_whitespace() || character.is_control())
}
