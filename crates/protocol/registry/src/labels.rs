//! Key-value labels by which operators select robots. Labels are not part of a lease.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::fmt;
use std::str::FromStr;

use borsh::{BorshDeserialize, BorshSerialize, io};
use qlease_core::codec::create_data_error;

use crate::limits::LABELS_SIZE_MAX;
use crate::typography::fold_typography;

/// A set of labels, held in its canonical text form: `key=value;key=value`, sorted by key.
///
/// One allocation per robot keeps 1,000,000 labelled robots small; a map would take over 500 bytes
/// for each.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize)]
pub struct Labels(Box<str>);

/// Why text is not a set of [`Labels`].
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message describes its variant and fields")]
pub enum LabelError {
    #[error("label {0:?} is not of the form key=value")]
    MissingValue(String),
    #[error("label key {0:?} is empty or has a character outside A-Z a-z 0-9 _ . / -")]
    InvalidKey(String),
    #[error("label value {0:?} is empty or contains a semicolon or a control character")]
    InvalidValue(String),
    #[error("label key {0:?} appears twice")]
    DuplicateKey(String),
    #[error("labels take {0} bytes, the limit is {LABELS_SIZE_MAX}")]
    TooLong(usize),
}

impl Labels {
    /// Validates and sorts `pairs`. White space around keys and values is removed.
    pub fn from_pairs<'a>(
        pairs: impl IntoIterator<Item = (&'a str, &'a str)>,
    ) -> Result<Self, LabelError> {
        let mut sorted_pairs = BTreeMap::new();
        for (key, value) in pairs {
            let (key, value) = (key.trim(), value.trim());
            let is_key_byte = |byte: u8| byte.is_ascii_alphanumeric() || b"_./-".contains(&byte);
            if key.is_empty() || !key.bytes().all(is_key_byte) {
                return Err(LabelError::InvalidKey(key.into()));
            }
            if value.is_empty() || value.contains(';') || value.contains(char::is_control) {
                return Err(LabelError::InvalidValue(value.into()));
            }
            if sorted_pairs.insert(key, format!("{key}={value}")).is_some() {
                return Err(LabelError::DuplicateKey(key.into()));
            }
        }
        let text = sorted_pairs.into_values().collect::<Vec<_>>().join(";");
        if text.len() > LABELS_SIZE_MAX {
            return Err(LabelError::TooLong(text.len()));
        }
        Ok(Self(text.into()))
    }

    /// Iterates over the `(key, value)` pairs in key order.
    pub fn iter(&self) -> impl Iterator<Item = (&str, &str)> {
        self.0.split(';').filter_map(|pair| pair.split_once('='))
    }

    /// Returns these labels with those of `other` added. For a key in both, `other` has the value.
    pub fn merge(&self, other: &Self) -> Result<Self, LabelError> {
        Self::from_pairs(self.iter().chain(other.iter()).collect::<BTreeMap<_, _>>())
    }

    /// Returns these labels without those whose key is in `keys`.
    pub fn remove_keys(&self, keys: &[impl AsRef<str>]) -> Self {
        let is_kept = |key: &str| keys.iter().all(|removed| removed.as_ref() != key);
        Self::from_pairs(self.iter().filter(|(key, _)| is_kept(key)))
            .expect("a subset of valid labels is valid")
    }

    /// Returns whether there is no label.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns whether every pair of `self` is in `other`. Values that differ only in spacing or
    /// [typography](fold_typography) are equal.
    pub fn is_subset(&self, other: &Self) -> bool {
        self.is_subset_by(other, str::eq)
    }

    /// Does [`Self::is_subset`] without regard to letter case.
    pub fn is_subset_ignoring_case(&self, other: &Self) -> bool {
        self.is_subset_by(other, |left, right| {
            if left.is_ascii() && right.is_ascii() {
                return left.eq_ignore_ascii_case(right);
            }
            let [left, right] = [left, right].map(|text| text.chars().flat_map(char::to_lowercase));
            left.eq(right)
        })
    }

    fn is_subset_by(&self, other: &Self, is_equal: impl Fn(&str, &str) -> bool) -> bool {
        self.iter().all(|(key, value)| {
            other.iter().any(|(other_key, other_value)| {
                is_equal(key, other_key) && is_equal(&fold_value(value), &fold_value(other_value))
            })
        })
    }
}

fn fold_value(value: &str) -> Cow<'_, str> {
    if value.is_ascii() && !value.contains("  ") {
        return value.into();
    }
    let value = String::from_iter(fold_typography(value));
    Vec::from_iter(value.split_whitespace())
        .join(" ")
        .replace(['‘', '’'], "'")
        .replace(['“', '”'], "\"")
        .into()
}

impl FromStr for Labels {
    type Err = LabelError;

    fn from_str(text: &str) -> Result<Self, LabelError> {
        let pairs = text.split(';').filter(|pair| !pair.trim().is_empty());
        let pairs = pairs.map(|pair| {
            pair.split_once('=')
                .ok_or_else(|| LabelError::MissingValue(pair.into()))
        });
        Self::from_pairs(pairs.collect::<Result<Vec<_>, _>>()?)
    }
}

impl fmt::Display for Labels {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(&self.0)
    }
}

impl serde::Serialize for Labels {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_map(self.iter())
    }
}

impl<'de> serde::Deserialize<'de> for Labels {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let pairs: BTreeMap<String, String> = serde::Deserialize::deserialize(deserializer)?;
        Self::from_pairs(
            pairs
                .iter()
                .map(|(key, value)| (key.as_str(), value.as_str())),
        )
        .map_err(serde::de::Error::custom)
    }
}

impl BorshDeserialize for Labels {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let text = String::deserialize_reader(reader)?;
        if text.len() > LABELS_SIZE_MAX {
            return Err(create_data_error(LabelError::TooLong(text.len())));
        }
        let labels: Self = text.parse().map_err(create_data_error)?;
        if *labels.0 != *text {
            return Err(create_data_error("labels are not in canonical form"));
        }
        Ok(labels)
    }
}

#[cfg(test)]
mod tests {
    use qlease_core::codec::{decode, encode};

    use super::*;

    #[test]
    fn parsing_sorts_and_trims_pairs() {
        let labels: Labels = " vendor = Acme Inc ; model=x=1;".parse().unwrap();
        assert_eq!(labels.to_string(), "model=x=1;vendor=Acme Inc");
        assert!("model=x=1".parse::<Labels>().unwrap().is_subset(&labels));
        assert!(!"model=x".parse::<Labels>().unwrap().is_subset(&labels));
    }

    #[test]
    fn merge_and_removal_keep_the_other_labels() {
        let parse = |text: &str| text.parse::<Labels>().unwrap();
        let merged = parse("firmware=2.1;model=x2")
            .merge(&parse("firmware=2.2;hall=b"))
            .unwrap();
        assert_eq!(merged, parse("firmware=2.2;hall=b;model=x2"));
        assert_eq!(
            merged.remove_keys(&["hall"]),
            parse("firmware=2.2;model=x2")
        );
    }

    #[test]
    fn invalid_text_is_rejected_with_its_cause() {
        let parse = |text: &str| text.parse::<Labels>().unwrap_err();
        assert_eq!(parse("a"), LabelError::MissingValue("a".into()));
        assert_eq!(parse("a b=1"), LabelError::InvalidKey("a b".into()));
        assert_eq!(parse("a=1;a=2"), LabelError::DuplicateKey("a".into()));
        assert_eq!(
            parse(&format!("a={}", "x".repeat(255))),
            LabelError::TooLong(257)
        );
    }

    #[test]
    fn decoding_rejects_a_non_canonical_form() {
        assert!(decode::<Labels>(&encode("b=1;a=2"), 100).is_err());
        assert!(decode::<Labels>(&encode("a=2;b=1"), 100).is_ok());
    }
}
