//! Decodes the JSON that vehicles really send.
//!
//! Controllers write their code page or control characters into texts, print `NaN`, and pad their buffers.

use encoding_rs::{Encoding, UTF_8, UTF_16BE, UTF_16LE};
use serde_json::{Map, Value};

/// The largest payload in bytes that is decoded.
pub const MESSAGE_SIZE_MAX: usize = 1 << 20;

/// Why a vehicle's message is unusable.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message describes its variant")]
pub enum MessageError {
    #[error("payload has {0} bytes, expected at most {MESSAGE_SIZE_MAX}")]
    TooLarge(usize),
    #[error("payload is not a JSON object: {0}")]
    InvalidJson(String),
    #[error("`{0}` is absent or invalid")]
    InvalidField(&'static str),
    #[error("state has neither `paused` nor `driving`")]
    NoMotionState,
    #[error("vehicle exceeds its message rate")]
    Flood,
}

/// Decodes the object in `payload`.
pub fn decode_object(payload: &[u8]) -> Result<Map<String, Value>, MessageError> {
    if payload.len() > MESSAGE_SIZE_MAX {
        return Err(MessageError::TooLarge(payload.len()));
    }
    serde_json::from_slice(payload)
        .or_else(|_| serde_json::from_str(&repair_text(payload)))
        // The full text of an error may quote the whole payload.
        .map_err(|error| MessageError::InvalidJson(format!("{:.200}", error.to_string())))
}

fn repair_text(payload: &[u8]) -> String {
    let encoding: &Encoding = match payload {
        [0, ..] => UTF_16BE,
        [_, 0, ..] => UTF_16LE,
        _ => UTF_8,
    };
    // A byte order mark takes precedence.
    let (text, ..) = encoding.decode(payload);
    let mut rest = text.split('\0').next().unwrap_or_default();
    let (mut repaired, mut is_quoted, mut is_escaped) = (String::new(), false, false);
    while let Some(character) = rest.chars().next() {
        let mut constants = ["NaN", "Infinity", "-Infinity"].iter();
        if !is_quoted && let Some(tail) = constants.find_map(|name| rest.strip_prefix(name)) {
            repaired.push_str("null");
            rest = tail;
            continue;
        }
        is_quoted ^= character == '"' && !is_escaped;
        is_escaped = character == '\\' && !is_escaped;
        repaired.push(character.max(' '));
        rest = &rest[character.len_utf8()..];
    }
    repaired
}
