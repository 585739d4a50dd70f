//! The operations that the console remembers.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use tokio::sync::watch;

use super::{Operation, OperationState, Preview};
use crate::error::ApiError;

/// Older operations are forgotten. Their decisions stay in the audit log.
const OPERATION_COUNT_MAX: usize = 4096;
/// Bounds the memory of large operations.
const ID_COUNT_MAX: usize = 4_000_000;
/// How long after its last step an operation is kept, even if a new one is refused for it.
const RETENTION_DURATION_MIN: Duration = Duration::from_secs(60);

/// Oldest first.
#[derive(Debug, Default)]
pub(crate) struct OperationTable(Mutex<Vec<watch::Sender<Operation>>>);

impl OperationTable {
    pub(crate) fn add_operation(
        &self,
        operation: Operation,
    ) -> Result<watch::Sender<Operation>, ApiError> {
        let mut operations = self.lock_operations();
        while is_full(operations.iter()) {
            let Some(index) = find_evictable_index(&operations, operation.update_time) else {
                // The backlog of an unreachable cell must not prevent a revocation in another.
                let others = (operations.iter()).filter(|other| !other.borrow().is_delayed_by_cell);
                if is_full(others) {
                    return Err(ApiError::TooManyOperations(operations.len()));
                }
                break;
            };
            operations.remove(index);
        }
        let sender = watch::Sender::new(operation);
        operations.push(sender.clone());
        Ok(sender)
    }

    pub(crate) fn find_operation(&self, id: &str) -> Result<watch::Sender<Operation>, ApiError> {
        let operations = self.lock_operations();
        let operation = operations
            .iter()
            .rfind(|operation| operation.borrow().id == id);
        operation
            .cloned()
            .ok_or_else(|| ApiError::NotFound(format!("operation {id:?}")))
    }

    /// Makes the preview `id` impossible to sign. Of a submission and an edit, only the first succeeds.
    /// If the edit then fails, the preview has no successor and can be edited again.
    pub(crate) fn withdraw_preview(&self, id: &str) -> Result<watch::Sender<Operation>, ApiError> {
        let (sender, mut result) = (self.find_operation(id)?, Ok(()));
        sender.send_modify(|operation| match operation.state {
            OperationState::Previewed | OperationState::Replaced
                if operation.replaced_by.is_none() =>
            {
                operation.state = OperationState::Replaced;
                operation.unsigned_plan = None;
            }
            OperationState::Replaced => result = Err(ApiError::ReplacedPreview),
            _ => result = Err(ApiError::SignedPreview),
        });
        result.map(|()| sender)
    }

    /// Adds `successor` in place of the `withdrawn` preview. Of two edits, only the first succeeds.
    pub(crate) fn add_successor(
        &self,
        withdrawn: &watch::Sender<Operation>,
        successor: Operation,
    ) -> Result<(), ApiError> {
        let id = successor.id.clone();
        let sender = self.add_operation(successor)?;
        if withdrawn
            .send_if_modified(|operation| *operation.replaced_by.get_or_insert(id.clone()) == id)
        {
            return Ok(());
        }
        self.lock_operations()
            .retain(|other| !other.same_channel(&sender));
        Err(ApiError::ReplacedPreview)
    }

    pub(crate) fn find_preview(&self, id: &str) -> Result<Arc<Preview>, ApiError> {
        Ok(self.find_operation(id)?.borrow().preview.clone())
    }

    pub(crate) fn list_operations(&self, is_match: impl Fn(&Operation) -> bool) -> Vec<Operation> {
        let operations = self.lock_operations();
        let matches = operations
            .iter()
            .map(watch::Sender::borrow)
            .filter(|operation| is_match(operation));
        matches.map(|operation| operation.clone()).collect()
    }

    fn lock_operations(&self) -> MutexGuard<'_, Vec<watch::Sender<Operation>>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

fn is_full<'a>(operations: impl Iterator<Item = &'a watch::Sender<Operation>>) -> bool {
    let (mut operation_count, mut id_count) = (0, 0);
    for operation in operations.map(watch::Sender::borrow) {
        let preview = &operation.preview;
        operation_count += 1;
        id_count += preview.robot_count + preview.not_applied.len() + preview.still_revoked.len();
    }
    operation_count >= OPERATION_COUNT_MAX || id_count >= ID_COUNT_MAX
}

/// Finds the oldest finished operation, or else the oldest preview.
fn find_evictable_index(operations: &[watch::Sender<Operation>], now: Instant) -> Option<usize> {
    let candidates = operations.iter().enumerate().filter_map(|(index, sender)| {
        let operation = sender.borrow();
        let is_idle = !operation.state.is_in_progress() && !operation.is_resending;
        (is_idle && now >= operation.update_time + RETENTION_DURATION_MIN)
            .then_some((operation.state == OperationState::Previewed, index))
    });
    candidates.min().map(|(_, index)| index)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn backlog_of_an_unreachable_cell_refuses_no_preview() {
        let table = OperationTable::default();
        for _ in 0..=OPERATION_COUNT_MAX {
            let mut operation = Operation::new(Preview::default(), OperationState::Sending);
            (operation.is_resending, operation.is_delayed_by_cell) = (true, true);
            table.add_operation(operation).unwrap();
        }
        let preview = Operation::new(Preview::default(), OperationState::Previewed);
        table.add_operation(preview).unwrap();
        assert_eq!(
            table.list_operations(|_| true).len(),
            OPERATION_COUNT_MAX + 2
        );
    }

    #[test]
    fn full_table_refuses_an_operation_until_an_idle_one_has_expired() {
        let table = OperationTable::default();
        let create_preview = || Operation::new(Preview::default(), OperationState::Previewed);
        let senders: Vec<_> = (0..OPERATION_COUNT_MAX)
            .map(|_| table.add_operation(create_preview()).unwrap())
            .collect();
        senders[0].send_modify(|operation| {
            (operation.state, operation.is_resending) = (
                OperationState::Reported(qlease_client::ChangeState::NotSent),
                true,
            )
        });
        senders[2].send_modify(|operation| operation.state = OperationState::Effective);
        assert!(matches!(
            table.add_operation(create_preview()),
            Err(ApiError::TooManyOperations(_))
        ));

        let update_time = Instant::now() + RETENTION_DURATION_MIN;
        table
            .add_operation(Operation {
                update_time,
                ..create_preview()
            })
            .unwrap();
        let is_kept = [0, 1, 2].map(|index| {
            let id = senders[index].borrow().id.clone();
            table.find_operation(&id).is_ok()
        });
        assert_eq!(is_kept, [true, true, false]);
    }
}
