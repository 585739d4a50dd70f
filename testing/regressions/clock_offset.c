// Adds the seconds in CLOCK_OFFSET_FILE to one process's wall clock. The programs call the vDSO
// directly, so this preloaded library redirects the process's private copy of it. It needs x86-64.
#include <dlfcn.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
static volatile long *offset_s;
static int read_clock(clockid_t clock, struct timespec *time) {
  int result = syscall(SYS_clock_gettime, clock, time);
  if (clock == CLOCK_REALTIME) time->tv_sec += *offset_s;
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
