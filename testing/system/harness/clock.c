// Adds the seconds in CLOCK_OFFSET_FILE to one process's wall clock, and slows its clocks by
// LOSS_PERCENT from the times START_NS and WALL_START_NS. The programs call the vDSO directly, so
// this preloaded library redirects the process's private copy of it. It needs x86-64.
#include <dlfcn.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

#define SECOND_NS 1000000000L

static volatile long *offset_s;

static int read_clock(clockid_t clock, struct timespec *time) {
  int result = syscall(SYS_clock_gettime, clock, time);
  long ns = time->tv_sec * SECOND_NS + time->tv_nsec;
  if (clock == CLOCK_REALTIME) ns += *offset_s * SECOND_NS - (long)((ns - WALL_START_NS) * LOSS_PERCENT / 100);
  if (clock == CLOCK_MONOTONIC || clock == CLOCK_MONOTONIC_COARSE || clock == CLOCK_BOOTTIME)
    ns -= (long)((ns - START_NS) * LOSS_PERCENT / 100);
  *time = (struct timespec){ns / SECOND_NS, ns % SECOND_NS};
  return result;
}

__attribute__((constructor)) static void redirect_clock(void) {
  offset_s = mmap(0, sizeof(long), PROT_READ, MAP_SHARED, open(getenv("CLOCK_OFFSET_FILE"), O_RDONLY), 0);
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
