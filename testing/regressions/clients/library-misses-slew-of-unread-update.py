#!/usr/bin/env -S python3 -B
"""Freezes an agent after a renewal that its paused application has not read, while clocks lose 10%.

The control does not pause the application.
"""

import os
import signal
import subprocess
import sys
import time

from client_fixture import Cluster, SetupError, run_command, run_reproduction, wait_until

# The clocks lose 80 ms in this time.
PAUSE_DURATION_S = 0.8
CORRECTION_S_MIN = 0.07
SAMPLE_COUNT, ROUND_COUNT_MAX = 10, 40

# As in slewed-clock-extends-lease.py, but all processes have the same origin.
CLOCK_LIBRARY_SOURCE = r"""
#include <dlfcn.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
static long read_ns(clockid_t clock) {
  struct timespec time;
  syscall(SYS_clock_gettime, clock, &time);
  return time.tv_sec * 1000000000L + time.tv_nsec;
}
static int read_clock(clockid_t clock, struct timespec *time) {
  long ns = read_ns(clock);
  if (clock == CLOCK_REALTIME || clock == CLOCK_MONOTONIC || clock == CLOCK_BOOTTIME)
    ns -= (ns - (clock == CLOCK_REALTIME ? WALL_START_NS : START_NS)) / 10;
  *time = (struct timespec){ns / 1000000000L - (clock == CLOCK_REALTIME), ns % 1000000000L};
  return 0;
}
__attribute__((constructor)) static void redirect_clock(void) {
  unsigned long start = 0, end = 0;
  char line[512];
  FILE *maps = fopen("/proc/self/maps", "r");
  while (fgets(line, sizeof line, maps))
    if (strstr(line, "[vdso]")) sscanf(line, "%lx-%lx", &start, &end);
  fclose(maps);
  if (mprotect((void *)start, end - start, PROT_READ | PROT_WRITE | PROT_EXEC)) _exit(2);
  unsigned char jump[12] = {0x48, 0xb8, [10] = 0xff, 0xe0};
  void *target = read_clock;
  memcpy(jump + 2, &target, sizeof target);
  void *vdso = dlopen("linux-vdso.so.1", RTLD_LAZY | RTLD_NOLOAD);
  memcpy(dlsym(vdso, "__vdso_clock_gettime"), jump, sizeof jump);
}
"""

APPLICATION_SOURCE = """
import sys, qlease
client = qlease.Client(sys.argv[1])
for _ in sys.stdin:
    print(client.get_motion().valid_until, flush=True)
"""


def reproduce_bug(cluster: Cluster) -> tuple[bool, str]:
    source, library = cluster.directory / "clock.c", cluster.directory / "clock.so"
    source.write_text(CLOCK_LIBRARY_SOURCE)
    origins = (f"-DSTART_NS={time.monotonic_ns()}L", f"-DWALL_START_NS={time.time_ns()}L")
    run_command("cc", "-shared", "-fPIC", *origins, "-o", library, source)
    agent = cluster.enrol_agent("amr-1")
    os.environ["LD_PRELOAD"] = str(library)
    agent.start_process()
    agent.wait_for_lease()
    command = [sys.executable, "-c", APPLICATION_SOURCE, str(agent.socket_path)]
    application = subprocess.Popen(
        command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
    )

    def read_library_deadline_s() -> float:
        assert application.stdout is not None
        print(file=application.stdin, flush=True)
        return float(application.stdout.readline())

    def read_agent_deadline_s() -> float:
        return float(agent.send_request("get_motion").get("valid_until_us", 0)) / 1e6

    def measure_correction_s() -> float:
        wait_until(read_library_deadline_s, "the application's lease")
        if not cluster.is_control:
            application.send_signal(signal.SIGSTOP)
        previous_s = wait_until(read_agent_deadline_s, "a lease")
        wait_until(
            lambda: read_agent_deadline_s() > previous_s + 0.5, "a renewal", interval_s=0.005
        )
        deadline_s = read_agent_deadline_s()
        agent.process.send_signal(signal.SIGSTOP)
        time.sleep(PAUSE_DURATION_S)
        application.send_signal(signal.SIGCONT)
        time.sleep(0.2)
        correction_s = deadline_s - read_library_deadline_s()
        agent.process.send_signal(signal.SIGCONT)
        return correction_s

    sample_count = 0
    for _ in range(ROUND_COUNT_MAX):
        correction_s = measure_correction_s()
        # After a stall, the application can have another lease or none.
        if abs(correction_s) < CORRECTION_S_MIN:
            return True, f"the clock lost 0.1 s, and the deadline moved by {correction_s:.3f} s"
        sample_count += 0 < correction_s < 0.4
        if sample_count == SAMPLE_COUNT:
            return False, f"the library corrected {SAMPLE_COUNT} deadlines"
    raise SetupError(f"only {sample_count} of {ROUND_COUNT_MAX} rounds compared the same lease")


run_reproduction(reproduce_bug)
