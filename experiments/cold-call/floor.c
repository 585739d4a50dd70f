// Prints the median and the 99th percentile of small workloads that each run after a sleep, as a planner's call does.
#include <math.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

enum { COUNT = 20, PAGE_SIZE = 4096, PAGE_COUNT = 32 };
static struct { double x, y, vx, vy, variance, time_us; char id[24]; } peers[COUNT];
static struct { double x, y, sigma; } detections[COUNT];
static struct { int is_trusted; char id[76]; } matches[COUNT];
static char *data_pages, *code_pages;

static double read_time_us(clockid_t clock) {
  struct timespec time;
  clock_gettime(clock, &time);
  return time.tv_sec * 1e6 + time.tv_nsec / 1e3;
}

static void do_nothing(void) {}

// The least that a check does: one clock reading, a gate for each pair, and the results. It has no locks, history or validation.
static void match_minimally(void) {
  double now_us = read_time_us(CLOCK_BOOTTIME);
  for (int peer = 0; peer < COUNT; peer++) {
    double age_s = (now_us - peers[peer].time_us) * 1e-6;
    for (int index = 0; index < COUNT; index++) {
      double x = detections[index].x - peers[peer].x - peers[peer].vx * age_s, y = detections[index].y - peers[peer].y - peers[peer].vy * age_s;
      if (x * x + y * y < 0.5 && sqrt(x * x + y * y) + 5 * sqrt(peers[peer].variance + detections[index].sigma * detections[index].sigma) < 0.7) {
        matches[index].is_trusted = 1;
        memcpy(matches[index].id, peers[peer].id, sizeof peers[peer].id);
      }
    }
  }
}

static void follow_data_pages(void) {
  for (char *volatile *node = (char **)data_pages; node; node = (char **)*node) {}
}

static void call_code_pages(void) {
  for (int page = 0; page < PAGE_COUNT; page++) ((void (*)(void))(code_pages + page * (5 * PAGE_SIZE + 64)))();
}

static int compare_durations(const void *first, const void *second) {
  return (*(const double *)first > *(const double *)second) - (*(const double *)first < *(const double *)second);
}

int main(int argc, char **argv) {
  if (argc != 3) return fprintf(stderr, "usage: floor RATE_HZ CALL_COUNT\n"), 1;
  int rate_hz = atoi(argv[1]), call_count = atoi(argv[2]), stride = 5 * PAGE_SIZE + 64;
  struct { const char *name; void (*run)(void); } cases[] = {
      {"nothing", do_nothing}, {"minimal match", match_minimally}, {"32 data pages", follow_data_pages}, {"32 code pages", call_code_pages}};
  int case_index = 0;
  while (case_index < 3 && fork()) case_index++;
  data_pages = mmap(0, PAGE_COUNT * stride, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  code_pages = mmap(0, PAGE_COUNT * stride, PROT_READ | PROT_WRITE | PROT_EXEC, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  for (int page = 0; page < PAGE_COUNT; page++) {
    *(char **)(data_pages + page * stride) = page + 1 < PAGE_COUNT ? data_pages + (page + 1) * stride : 0;
    code_pages[page * stride] = (char)0xc3;  // x86 `ret`
  }
  for (int index = 0; index < COUNT; index++) peers[index].x = index % 5 * 1.2, peers[index].y = index / 5 * 1.2, peers[index].variance = 0.002;
  double durations_us[call_count];
  for (int call = -5; call < call_count; call++, usleep(1000000 / rate_hz)) {
    for (int index = 0; index < COUNT; index++) {
      detections[index].x = index % 5 * 1.2 + drand48() / 20, detections[index].y = index / 5 * 1.2, detections[index].sigma = 0.04;
    }
    read_time_us(CLOCK_BOOTTIME);
    double start_us = read_time_us(CLOCK_MONOTONIC);
    cases[case_index].run();
    if (call >= 0) durations_us[call] = read_time_us(CLOCK_MONOTONIC) - start_us;
  }
  qsort(durations_us, call_count, sizeof(double), compare_durations);
  printf("%s at %d Hz, us: median %.1f, p99 %.1f\n", cases[case_index].name, rate_hz, durations_us[call_count / 2], durations_us[call_count * 99 / 100]);
  while (wait(0) > 0) {}
  return case_index == 1 && !(matches[COUNT - 1].is_trusted && !matches[COUNT - 1].id[0]);
}
