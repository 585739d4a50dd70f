#!/usr/bin/env -S python3 -B
"""Cuts off an agent whose clocks lose 10% just after a renewal. The control loses nothing."""

import os
import time

from client_fixture import drop_packets, run_command, run_reproduction, wait_until

LEASE_DURATION_S = 3.0
ROUND_COUNT = 5
AGENT_PORT = 7600

# The agent calls the vDSO directly, so this redirects the process's private copy of it, on x86-64.
# The wall clock is also 1 s behind, so that the drift allowance does not shorten the lease.
CLOCK_LIBRARY_SOURCE = r"""
#include <dlfcn.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
static long start_ns[CLOCK_BOOTTIME + 1];
static long read_ns(clockid_t clock) {
  struct timespec time;
  syscall(SYS_clock_gettime, clock, &time);
  return time.tv_sec * 1000000000L + time.tv_nsec;
}
static int read_clock(clockid_t clock, struct timespec *time) {
  long ns = read_ns(clock);
  if (clock == CLOCK_REALTIME || clock == CLOCK_MONOTONIC || clock == CLOCK_BOOTTIME)
    ns -= (ns - start_ns[clock]) * LOSS_PERCENT / 100;
  *time = (struct timespec){ns / 1000000000L - (clock == CLOCK_REALTIME), ns % 1000000000L};
  return 0;
}
__attribute__((constructor)) static void redirect_clock(void) {
  for (int clock = 0; clock <= CLOCK_BOOTTIME; clock++) start_ns[clock] = read_ns(clock);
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


def measure_last_lease_s(agent):
    """Return a lower bound on how long the agent's last lease lasts after it is cut off."""

    def read_deadline_us():
        return agent.send_request("get_motion").get("valid_until_us", 0)

    previous_us = wait_until(read_deadline_us, "a lease")
    wait_until(lambda: read_deadline_us() > previous_us + 500_000, "a renewal", interval_s=0.002)
    drop_packets(f"udp dport {AGENT_PORT}")
    # A request that follows the cut-off leaves no earlier datagram unhandled.
    read_deadline_us()
    cut_off_at = valid_at = time.monotonic()
    while (requested_at := time.monotonic()) and read_deadline_us():
        valid_at = requested_at
        time.sleep(0.005)
    run_command("nft", "flush ruleset")
    return valid_at - cut_off_at


def reproduce_bug(cluster):
    source, library = cluster.directory / "clock.c", cluster.directory / "clock.so"
    source.write_text(CLOCK_LIBRARY_SOURCE)
    loss_option = f"-DLOSS_PERCENT={0 if cluster.is_control else 10}"
    run_command("cc", "-shared", "-fPIC", loss_option, "-o", library, source)
    agent = cluster.enrol_agent("amr-1", f"--listen=127.0.0.1:{AGENT_PORT}")
    os.environ["LD_PRELOAD"] = str(library)
    agent.start_process()
    del os.environ["LD_PRELOAD"]
    duration_s = max(measure_last_lease_s(agent) for _ in range(ROUND_COUNT))
    return (
        duration_s > LEASE_DURATION_S,
        f"the longest lease of {LEASE_DURATION_S} s lasted {duration_s:.2f} s after the cut-off",
    )


run_reproduction(reproduce_bug)
