//! File operations that run in order while the caller continues.

use std::thread::{self, JoinHandle};

use super::StorageError;

type TaskResult = Result<(), StorageError>;

/// Holds the last task, which first waits for its predecessor. An error cancels all later tasks.
#[derive(Default)]
pub(super) struct TaskQueue(Option<Task>);

enum Task {
    Running(JoinHandle<TaskResult>),
    Deferred(Box<dyn FnOnce() -> TaskResult + Send>),
}

impl TaskQueue {
    /// Without `has_thread`, `task` runs when something waits for it, which is deterministic.
    pub(super) fn push_task(
        &mut self,
        has_thread: bool,
        task: impl FnOnce() -> TaskResult + Send + 'static,
    ) {
        let mut earlier = std::mem::take(self);
        let task = move || earlier.wait_for_tasks().and_then(|()| task());
        self.0 = Some(if has_thread {
            Task::Running(thread::spawn(task))
        } else {
            Task::Deferred(Box::new(task))
        });
    }

    pub(super) fn is_empty(&self) -> bool {
        self.0.is_none()
    }

    /// Returns whether a thread has finished the last task.
    pub(super) fn is_finished(&self) -> bool {
        matches!(&self.0, Some(Task::Running(thread)) if thread.is_finished())
    }

    /// Empties the queue.
    pub(super) fn wait_for_tasks(&mut self) -> TaskResult {
        match self.0.take() {
            Some(Task::Running(thread)) => thread
                .join()
                .unwrap_or_else(|panic| std::panic::resume_unwind(panic)),
            Some(Task::Deferred(task)) => task(),
            None => Ok(()),
        }
    }
}

impl Drop for TaskQueue {
    /// No thread may write once the directory is unlocked.
    fn drop(&mut self) {
        if let Some(Task::Running(thread)) = self.0.take()
            && let Ok(Err(error)) = thread.join()
        {
            tracing::error!(%error, "a background write failed; no confirmed data depends on it");
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use super::*;

    #[test]
    fn tasks_run_in_order_and_an_error_cancels_the_later_ones() {
        for has_thread in [false, true] {
            let (mut queue, (sender, receiver)) = (TaskQueue::default(), mpsc::channel());
            for index in 0..4 {
                let sender = sender.clone();
                queue.push_task(has_thread, move || {
                    sender.send(index).unwrap();
                    match index {
                        2 => Err(StorageError::Corrupt("task 2 fails".into())),
                        _ => Ok(()),
                    }
                });
            }
            assert!(queue.wait_for_tasks().is_err());
            assert_eq!(Vec::from_iter(receiver.try_iter()), [0, 1, 2]);
        }
    }
}
