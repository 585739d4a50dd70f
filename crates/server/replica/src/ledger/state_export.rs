//! Serves the whole state in pages, and signs its hash, for a backup that needs no audit log.

use std::collections::VecDeque;
use std::ops::ControlFlow;
use std::time::Duration;

use qlease_core::MonotonicTime;
use qlease_registry::{LogStart, Registry, Response, StatePageBuilder, StateStatement};

use super::context::Context;
use crate::ReplicaError;
use crate::storage::{Table, View};

/// A view keeps the database from reusing pages, so a further export replaces the oldest.
const EXPORT_COUNT_MAX: usize = 2;
/// An export ends after this long without a request for a new page.
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct StateExports {
    exports: VecDeque<Export>,
}

struct Export {
    sequence: u64,
    view: Box<dyn View>,
    /// For each page whose predecessors have been read, its first key and the hash of those.
    cursors: Vec<(Vec<u8>, LogStart)>,
    expires_at: MonotonicTime,
}

impl StateExports {
    /// Answers a request for the page with `index` of the state after the decision with `sequence`.
    /// An export can start only while that decision is the last one.
    pub(super) fn create_response(
        &mut self,
        context: &Context,
        registry: &Registry,
        now: MonotonicTime,
        sequence: u64,
        index: u32,
    ) -> Result<Response, ReplicaError> {
        let head = registry.log_head();
        let is_requested = |export: &Export| export.sequence == sequence;
        if head.sequence == sequence && !self.exports.iter().any(is_requested) {
            self.exports.truncate(EXPORT_COUNT_MAX - 1);
            self.exports.push_front(Export {
                sequence,
                view: context.storage.open_view()?,
                cursors: vec![(Vec::new(), LogStart::new(head))],
                expires_at: now + IDLE_TIMEOUT,
            });
        }
        let Some(export) = self.exports.iter_mut().find(|export| is_requested(export)) else {
            return Ok(Response::Unavailable(format!(
                "state is at decision {}, expected {sequence}",
                head.sequence
            )));
        };
        // A request reads one page, so a replica that has missed requests catches up with their repetitions.
        let read_index = (index as usize).min(export.cursors.len() - 1);
        let (first_key, start) = &export.cursors[read_index];
        let (mut builder, mut next_key, mut result) = (StatePageBuilder::default(), None, Ok(true));
        (export.view).scan(Table::State, first_key, &mut |key, value| {
            result = builder.add_record(key, value);
            if result == Ok(true) {
                return ControlFlow::Continue(());
            }
            next_key = Some(key.to_vec());
            ControlFlow::Break(())
        })?;
        result?;
        let page = builder.into_page();
        let start = start.add_page(&page);
        let signature = next_key.is_none().then(|| {
            let statement = StateStatement(registry.get_trust_bundle().cluster, start);
            context.options.identity_key.sign(&statement)
        });
        if let Some(next_key) = next_key.filter(|_| read_index + 1 == export.cursors.len()) {
            export.cursors.push((next_key, start));
            export.expires_at = now + IDLE_TIMEOUT;
        }
        Ok(if read_index == index as usize {
            Response::StatePage(page, signature)
        } else {
            Response::Unavailable(format!(
                "state export is at page {read_index}, expected {index}"
            ))
        })
    }

    pub(super) fn close_idle_exports(&mut self, now: MonotonicTime) {
        self.exports.retain(|export| now < export.expires_at);
    }
}
