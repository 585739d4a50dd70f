//! Property: no message makes a running replica, gateway or robot panic or stop.
//!
//! An input is a little-endian `u16` index into a [`Recording`], then the message to put there.

use std::sync::OnceLock;

use qlease_dst::{Node, Recording};

pub(crate) fn get_recording(node: Node) -> &'static Recording {
    static RECORDINGS: [OnceLock<Recording>; 3] = [const { OnceLock::new() }; 3];
    let index = match node {
        Node::Replica(_) => 0,
        Node::Gateway(_) => 1,
        _ => 2,
    };
    RECORDINGS[index]
        .get_or_init(|| Recording::record_node(node).expect("the recorded run converges"))
}

pub(crate) fn check_message(node: Node, input: &[u8]) -> bool {
    let Some((index, message)) = input.split_first_chunk() else {
        return false;
    };
    let result =
        get_recording(node).replay_with_message(u16::from_le_bytes(*index).into(), message);
    result.unwrap_or_else(|error| panic!("a message stopped {node:?}: {error:#}"));
    true
}

pub(crate) fn create_samples(node: Node) -> Vec<Vec<u8>> {
    let messages = get_recording(node).list_distinct_messages();
    messages
        .iter()
        .map(|(index, message)| [&(*index as u16).to_le_bytes(), &message[..]].concat())
        .collect()
}
