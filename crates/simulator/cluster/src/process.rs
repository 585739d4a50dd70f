//! Child processes that cannot outlive their parent.

use std::fs::File;
use std::io;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::sync::{LazyLock, OnceLock, mpsc};

use nix::sys::prctl::set_pdeathsig;
use nix::sys::signal::{Signal, kill};
use nix::unistd::{Pid, getppid};
use qlease_config::ConfigError;

use crate::ClusterError;

/// The environment variable that asks a child to set its own parent-death signal.
const PARENT_PID_VARIABLE: &str = "QLEASE_PARENT_PID";

/// The current executable, once it has called [`set_parent_death_signal`].
static COOPERATING_PROGRAM: OnceLock<PathBuf> = OnceLock::new();

type SpawnRequest = (Command, mpsc::Sender<io::Result<Child>>);

/// Linux sends the parent-death signal when the spawning *thread* ends, so one thread that never
/// ends spawns every child.
static SPAWNER: LazyLock<mpsc::Sender<SpawnRequest>> = LazyLock::new(|| {
    let (sender, requests) = mpsc::channel::<SpawnRequest>();
    std::thread::spawn(move || {
        for (mut command, reply) in requests {
            reply
                .send(command.spawn())
                .expect("the requester waits for the reply");
        }
    });
    sender
});

/// Makes this process end with its parent, if it is a [`ChildProcess`]. Call it first in `main`.
///
/// An executable that does so starts copies of itself without `fork`. Forking a simulator
/// write-protects all of its memory, and the page faults stall its robots for seconds.
pub fn set_parent_death_signal() {
    if let Ok(program) = std::env::current_exe() {
        COOPERATING_PROGRAM.get_or_init(|| program);
    }
    if let Ok(parent_pid) = std::env::var(PARENT_PID_VARIABLE) {
        set_pdeathsig(Signal::SIGKILL).expect("SIGKILL is a valid signal");
        // The parent may have ended before the signal was set.
        if getppid().to_string() != parent_pid {
            std::process::exit(1);
        }
    }
}

/// A process that is killed when this value is dropped or the current process dies.
#[derive(Debug)]
pub struct ChildProcess(Child);

impl ChildProcess {
    /// Starts `command` with standard error appended to `log_file`. The child gets its own process
    /// group, so that Ctrl-C reaches only the parent.
    #[allow(
        unsafe_code,
        reason = "the standard library has no safe way to set a parent-death signal"
    )]
    pub fn spawn(mut command: Command, log_file: &Path) -> Result<Self, ClusterError> {
        let log = File::options()
            .create(true)
            .append(true)
            .open(log_file)
            .map_err(|cause| ConfigError::new(log_file, cause))?;
        command.stdin(Stdio::null()).stderr(log).process_group(0);
        if COOPERATING_PROGRAM
            .get()
            .is_some_and(|program| program == command.get_program())
        {
            command.env(PARENT_PID_VARIABLE, std::process::id().to_string());
        } else {
            command.env_remove(PARENT_PID_VARIABLE);
            // SAFETY: The closure makes one system call, and neither allocates nor takes a lock.
            unsafe { command.pre_exec(|| Ok(set_pdeathsig(Signal::SIGKILL)?)) };
        }
        let program = PathBuf::from(command.get_program());
        let (reply, result) = mpsc::channel();
        SPAWNER
            .send((command, reply))
            .expect("the spawner thread never ends");
        let result = result.recv().expect("the spawner thread never ends");
        result
            .map(Self)
            .map_err(|cause| ClusterError::Spawn { program, cause })
    }

    /// Returns the process ID.
    pub fn get_pid(&self) -> u32 {
        self.0.id()
    }

    /// Returns the exit status if the process has ended.
    pub fn poll_exit(&mut self) -> Option<ExitStatus> {
        self.0.try_wait().ok().flatten()
    }

    pub(crate) fn send_signal(&mut self, signal: Signal) {
        // Until the child is reaped, its ID cannot name another process and `kill` cannot fail.
        if self.poll_exit().is_none() {
            let _ = kill(Pid::from_raw(self.get_pid().cast_signed()), signal);
        }
    }
}

impl Drop for ChildProcess {
    fn drop(&mut self) {
        self.send_signal(Signal::SIGKILL);
        let _ = self.0.wait();
    }
}
