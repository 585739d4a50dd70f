#!/usr/bin/env python3
"""Resends a retirement that was signed on a clock 2 minutes fast, after the ID got a new robot.

--control signs it on a correct clock.
"""

import os
import subprocess
from pathlib import Path

from submission_harness import (
    IS_CONTROL,
    Proxy,
    add_operator,
    create_preview,
    enrol_robot,
    get_status,
    list_pending,
    processes,
    run_qlease,
    run_scenario,
    start_console,
    submit_preview,
)

OFFSET_S = 0 if IS_CONTROL else 120
# The programs call the vDSO directly, so the library redirects the process's private copy of it.
# It needs x86-64.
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
  if (clock == CLOCK_REALTIME) time->tv_sec += OFFSET_S;
  return result;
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


def save_retirement() -> None:
    """Makes eva's console sign a retirement of amr-1 while it reaches no replica."""
    Path("clock.c").write_text(CLOCK_LIBRARY_SOURCE)
    compiler_options = ["-shared", "-fPIC", f"-DOFFSET_S={OFFSET_S}"]
    subprocess.run(["cc", *compiler_options, "-o", "clock.so", "clock.c"], check=True)
    proxy = Proxy()
    os.environ["LD_PRELOAD"] = str(Path("clock.so").resolve())
    start_console("eva/proxy.toml")
    del os.environ["LD_PRELOAD"]
    operation_id = create_preview("retire")
    proxy.set_connected(False)
    submit_preview(operation_id)
    processes[-1].kill()
    assert len(list_pending("eva/direct.toml")) == 1, "expected one saved decision"


def check_scenario(replicas: list[subprocess.Popen[str]]) -> tuple[bool, str]:
    add_operator("eva")
    save_retirement()
    run_qlease("robot retire amr-1 --reason scrapped --yes --timeout 60")
    run_qlease("robot release amr-1 --reason replacement --yes --timeout 60")
    enrol_robot("amr-1")
    result = run_qlease("decision resend --timeout 60", "eva/direct.toml", check=False)
    status = get_status()
    return (
        status != "active",
        f"resend without --yes exited with {result.returncode}; the new robot is {status}",
    )


run_scenario(check_scenario)
