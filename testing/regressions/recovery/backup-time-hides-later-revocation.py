#!/usr/bin/env python3
"""Usage: backup-time-hides-later-revocation.py PATH_TO_QLEASE [--control].

An operator whose clock is an hour fast makes the last decision of a backup. A robot is revoked after
the backup, and the runbook's restore is followed. In the control, that clock is correct.
"""

import os
import re
import time
from datetime import UTC, datetime
from pathlib import Path

from recovery_harness import IS_CONTROL, Cluster, run_command, run_reproduction

CLOCK_OFFSET_S = 0 if IS_CONTROL else 3600
# The programs call the vDSO directly, so the preloaded library redirects the process's private copy
# of it. It needs x86-64.
CLOCK_LIBRARY_SOURCE = r"""
#include <dlfcn.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
static int read_clock(clockid_t clock, struct timespec *time) {
  int result = syscall(SYS_clock_gettime, clock, time);
  if (clock == CLOCK_REALTIME) time->tv_sec += CLOCK_OFFSET_S;
  return result;
}
__attribute__((constructor)) static void redirect_clock(void) {
  unsigned long start = 0, end = 0;
  char line[512];
  FILE *maps = fopen("/proc/self/maps", "r");
  while (fgets(line, sizeof line, maps))
    if (strstr(line, "[vdso]")) sscanf(line, "%lx-%lx", &start, &end);
  fclose(maps);
  if (mprotect((void *)start, end - start, PROT_READ | PROT_WRITE | PROT_EXEC)) {
    perror("mprotect of the vDSO");
    _exit(2);
  }
  unsigned char jump[12] = {0x48, 0xb8, [10] = 0xff, 0xe0};
  void *target = read_clock;
  memcpy(jump + 2, &target, sizeof target);
  memcpy(dlsym(dlopen("linux-vdso.so.1", RTLD_LAZY | RTLD_NOLOAD), "__vdso_clock_gettime"), jump, sizeof jump);
}
"""


def reproduce_bug() -> tuple[bool, str]:
    Path("clock.c").write_text(CLOCK_LIBRARY_SOURCE)
    run_command(*f"cc -shared -fPIC -DCLOCK_OFFSET_S={CLOCK_OFFSET_S} -o clock.so clock.c".split())
    environment = {**os.environ, "LD_PRELOAD": str(Path("clock.so").resolve())}

    old_cluster = Cluster("old")
    old_cluster.create_site()
    for robot_id in "amr-1", "amr-2":
        old_cluster.enrol_robot(robot_id)
    old_cluster.run_client(
        "robot", "label", "amr-2", "--set=model=x2", "--yes", env=environment, check=False
    )
    old_cluster.run_client("backup", "create", "--out=backup.archive")
    time.sleep(1)  # Exceeds the resolution of the printed time.
    revocation_time = datetime.now(UTC)
    old_cluster.revoke_robot("amr-1")
    old_cluster.stop_servers()

    cluster = Cluster("new")
    result = cluster.restore_backup(old_cluster, "--unconfirmed-out=unconfirmed.txt")
    assert result.returncode == 0, result.stderr
    printed_time = datetime.fromisoformat(re.findall(r"\d{4}-[\d-]+T[\d:.]+Z", result.stderr)[0])
    # Steps 3 and 4 of the runbook.
    if revocation_time > printed_time:
        Path("unconfirmed.txt").write_text("amr-2\n")
        cluster.revoke_robot("amr-1")
    cluster.run_client("robot", "reinstate", "--ids-from=unconfirmed.txt", "--reason=ok", "--yes")
    status = cluster.read_json("robot", "list", "amr-1")[0]["status"]
    return status != "revoked", (
        f"the restore says that the backup ends at {printed_time}, and it lacks the revocation of "
        f"{revocation_time}; amr-1 is {status}, expected revoked"
    )


run_reproduction(reproduce_bug)
