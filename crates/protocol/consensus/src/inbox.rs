//! Unverified messages that wait for their height, in one bounded queue per sender.
//!
//! The transport authenticates the sender, so a flood evicts only the flooder's own messages.

use std::collections::{BTreeMap, VecDeque};

use qlease_core::{Height, ReplicaId};

use crate::{Message, PAYLOAD_SIZE_MAX};

/// Messages per sender: about 40 rounds or heights. A replica that lags further uses block sync.
const QUEUE_LENGTH_MAX: usize = 128;

/// Bytes per sender: two proposals of the largest size, with ample room for votes.
const QUEUE_SIZE_MAX: usize = 3 * PAYLOAD_SIZE_MAX;

#[derive(Debug, Default)]
pub(crate) struct Inbox {
    queues: BTreeMap<ReplicaId, VecDeque<QueuedMessage>>,
}

#[derive(Debug)]
struct QueuedMessage {
    message: Message,
    byte_count: usize,
}

impl Inbox {
    /// Queues `message`, and evicts the oldest messages of `sender` beyond the limits.
    pub(crate) fn push(&mut self, sender: ReplicaId, message: Message) {
        let byte_count = borsh::object_length(&message).unwrap_or(QUEUE_SIZE_MAX);
        let queue = self.queues.entry(sender).or_default();
        queue.push_back(QueuedMessage {
            message,
            byte_count,
        });
        while queue.len() > QUEUE_LENGTH_MAX
            || queue.iter().map(|queued| queued.byte_count).sum::<usize>() > QUEUE_SIZE_MAX
        {
            queue.pop_front();
        }
    }

    /// Removes the messages that are not for a height after `height`, in each sender's order.
    pub(crate) fn take_through(&mut self, height: Height) -> Vec<(ReplicaId, Message)> {
        let mut due_messages = Vec::new();
        for (sender, queue) in &mut self.queues {
            for queued in std::mem::take(queue) {
                if queued.message.get_height() > Some(height) {
                    queue.push_back(queued);
                } else {
                    due_messages.push((*sender, queued.message));
                }
            }
        }
        due_messages
    }
}
