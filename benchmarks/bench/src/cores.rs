//! Keeps the measured servers and everything else on separate cores.

use std::time::Duration;

use anyhow::{Result, ensure};
use nix::errno::Errno;
use nix::sched::{CpuSet, sched_getaffinity, sched_setaffinity};
use nix::time::{clock_getcpuclockid, clock_gettime};
use nix::unistd::Pid;

/// The ID that stands for the calling thread.
pub const CURRENT_THREAD: Pid = Pid::from_raw(0);

/// Returns `core_count` cores, and moves the calling thread and its future children to the others.
pub fn reserve_cores(core_count: usize) -> Result<Vec<usize>> {
    let allowed = sched_getaffinity(CURRENT_THREAD)?;
    let mut cores: Vec<_> = (0..CpuSet::count())
        .filter(|&core| allowed.is_set(core) == Ok(true))
        .collect();
    ensure!(
        (1..cores.len()).contains(&core_count),
        "server core count is {core_count}, expected at least 1 and fewer than the {} available",
        cores.len()
    );
    let reserved = cores.split_off(cores.len() - core_count);
    pin_thread(CURRENT_THREAD, &cores)?;
    Ok(reserved)
}

pub fn pin_thread(thread: Pid, cores: &[usize]) -> nix::Result<()> {
    let mut set = CpuSet::new();
    cores.iter().try_for_each(|&core| set.set(core))?;
    sched_setaffinity(thread, &set)
}

/// Pins every thread of a process that has finished starting.
pub fn pin_process(pid: u32, cores: &[usize]) -> Result<()> {
    for entry in std::fs::read_dir(format!("/proc/{pid}/task"))? {
        let thread = Pid::from_raw(entry?.file_name().to_string_lossy().parse()?);
        match pin_thread(thread, cores) {
            Ok(()) | Err(Errno::ESRCH) => {}
            Err(error) => return Err(error.into()),
        }
    }
    Ok(())
}

/// Returns the total CPU time of the processes `pids`.
pub fn read_cpu_time(pids: &[u32]) -> Result<Duration> {
    let read_process = |pid: &u32| {
        Ok(Duration::from(clock_gettime(clock_getcpuclockid(
            Pid::from_raw(pid.cast_signed()),
        )?)?))
    };
    pids.iter().map(read_process).sum()
}
