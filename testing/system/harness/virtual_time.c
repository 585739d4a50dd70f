// Runs unmodified chronyd processes on virtual time, with a virtual clock for each host.
//
// The processes preload this library, and the test loads it too. One of them runs at a time. When it
// waits in `select`, time jumps to the earliest deadline and that deadline's process continues.
// Datagrams use real sockets, to addresses whose last byte is the host's index.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <math.h>
#include <netinet/in.h>
#include <semaphore.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/select.h>
#include <sys/syscall.h>
#include <sys/timex.h>
#include <unistd.h>

#define EPOCH_S 1800000000L
#define HOST_COUNT 32
#define NOMINAL_TICK_US 10000

// virtual_time.py has the same fields.
struct host {
  double offset_s, error_ppm, adjustment_ppm, stepped_s;
  long tick_us, frequency, is_outside;
};

// The test has slot 0, and host N has the slots 2N and 2N + 1.
struct world {
  double now_s;
  long is_cut;
  struct host hosts[HOST_COUNT];
  double deadlines_s[2 * HOST_COUNT];
  long running_slot;
  unsigned short random_state[4];
  sem_t turns[2 * HOST_COUNT];
};

struct world *world;
static struct host *host;
static int slot;

static void wait_for_turn(void) {
  while (world->running_slot != slot) sem_wait(&world->turns[slot]);
}

void open_world(const char *path) {
  world = mmap(0, sizeof *world, PROT_READ | PROT_WRITE, MAP_SHARED, open(path, O_RDWR | O_CLOEXEC), 0);
  host = &world->hosts[slot / 2];
  if (slot == 0)
    for (int index = 0; index < 2 * HOST_COUNT; index++) sem_init(&world->turns[index], 1, 0);
  wait_for_turn();
}

// A script's processes share its slot, and keep the turn between them.
__attribute__((constructor)) static void join_world(void) {
  if (!getenv("VIRTUAL_TIME_SLOT")) return;
  slot = atoi(getenv("VIRTUAL_TIME_SLOT"));
  open_world(getenv("VIRTUAL_TIME_FILE"));
}

static void advance_time(double duration_s) {
  world->now_s += duration_s;
  for (struct host *each = world->hosts; each < world->hosts + HOST_COUNT; each++)
    each->offset_s += duration_s * (each->error_ppm + each->adjustment_ppm) / 1e6;
}

// Returns at `deadline_s`, or when a datagram arrives.
void sleep_until(double deadline_s) {
  world->deadlines_s[slot] = deadline_s;
  int next = 0;
  for (int index = 1; index < 2 * HOST_COUNT; index++)
    if (world->deadlines_s[index] < world->deadlines_s[next]) next = index;
  advance_time(fmax(0, world->deadlines_s[next] - world->now_s));
  world->running_slot = next;
  if (next != slot) sem_post(&world->turns[next]);
  wait_for_turn();
}

int select(int count, fd_set *readable, fd_set *writable, fd_set *failed, struct timeval *timeout) {
  double deadline_s = timeout ? world->now_s + timeout->tv_sec + (timeout->tv_usec + 1) / 1e6 : INFINITY;
  for (fd_set requested = readable ? *readable : (fd_set){0};;) {
    fd_set ready = requested;
    int ready_count = syscall(SYS_pselect6, count, &ready, 0, 0, &(struct timespec){0}, 0);
    double remaining_s = fmax(0, deadline_s - world->now_s);
    if (ready_count || remaining_s == 0) {
      if (readable) *readable = ready;
      if (writable) FD_ZERO(writable);
      if (failed) FD_ZERO(failed);
      if (timeout) *timeout = (struct timeval){remaining_s, fmod(remaining_s, 1) * 1e6};
      return ready_count;
    }
    sleep_until(deadline_s);
  }
}

// A datagram takes 0.1 to 0.3 ms on site, and 10 to 30 ms across the WAN.
ssize_t sendmsg(int socket, const struct msghdr *message, int flags) {
  struct sockaddr_in address;
  if (message->msg_name) address = *(struct sockaddr_in *)message->msg_name;
  else getpeername(socket, &address, &(socklen_t){sizeof address});
  int index = ntohl(address.sin_addr.s_addr) % HOST_COUNT;
  int crosses_wan = world->hosts[index].is_outside != host->is_outside;
  if (crosses_wan && world->is_cut) return message->msg_iov->iov_len;
  double arrival_s = world->now_s + (1 + 2 * erand48(world->random_state)) * (crosses_wan ? 1e-2 : 1e-4);
  for (double *deadline_s = world->deadlines_s + 2 * index; deadline_s < world->deadlines_s + 2 * index + 2; deadline_s++)
    // A slot without a process has no deadline that is a number.
    if (*deadline_s > arrival_s) *deadline_s = arrival_s;
  return syscall(SYS_sendmsg, socket, message, flags);
}

// The kernel's timestamps would be in real time.
int setsockopt(int socket, int level, int name, const void *value, socklen_t size) {
  if (level == SOL_SOCKET && (name == SO_TIMESTAMP || name == SO_TIMESTAMPNS || name == SO_TIMESTAMPING))
    return errno = ENOPROTOOPT, -1;
  return syscall(SYS_setsockopt, socket, level, name, value, size);
}

int clock_gettime(clockid_t clock, struct timespec *time) {
  if (!slot) return syscall(SYS_clock_gettime, clock, time);
  advance_time(1e-7);
  double time_s = world->now_s + host->offset_s;
  *time = (struct timespec){EPOCH_S + floor(time_s), (time_s - floor(time_s)) * 1e9};
  return 0;
}

int settimeofday(const struct timeval *time, const struct timezone *zone) {
  double offset_s = time->tv_sec - EPOCH_S + time->tv_usec / 1e6 - world->now_s;
  host->stepped_s += fabs(offset_s - host->offset_s);
  host->offset_s = offset_s;
  return 0;
}

// Without the effect of ADJ_SETOFFSET on `maxerror`, chronyd steps with `settimeofday`.
int adjtimex(struct timex *request) {
  if (request->modes & ADJ_FREQUENCY) host->frequency = request->freq;
  if (request->modes & ADJ_TICK) host->tick_us = request->tick - NOMINAL_TICK_US;
  host->adjustment_ppm = host->frequency / 65536.0 + host->tick_us * 1e6 / NOMINAL_TICK_US;
  *request = (struct timex){.freq = host->frequency, .tick = NOMINAL_TICK_US + host->tick_us, .status = request->status};
  return TIME_OK;
}

int ntp_adjtime(struct timex *request) { return adjtimex(request); }

// For the times in chronyd's log.
time_t time(time_t *result) {
  time_t time_s = EPOCH_S + world->now_s;
  return result ? *result = time_s : time_s;
}
