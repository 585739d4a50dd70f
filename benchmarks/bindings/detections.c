// Prints the median and the 99th percentile of one check in microseconds, and the share of checks that
// trusted every detection. The robot is at the origin, and each pair X Y is a trusted robot's position.
#include <math.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>

#include "qlease.h"

static double read_time_us(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec * 1e6 + time.tv_nsec / 1e3;
}

static int compare_durations(const void *first, const void *second) {
  return (*(const double *)first > *(const double *)second) - (*(const double *)first < *(const double *)second);
}

int main(int argc, const char **argv) {
  QleaseClient *client;
  int detection_count = (argc - 4) / 2;
  if (detection_count < 1 || detection_count > QLEASE_DETECTION_COUNT_MAX || qlease_connect_client(argv[1], &client)) {
    fprintf(stderr, "%s\nusage: detections AGENT_SOCKET RATE_HZ CALL_COUNT X Y...\n", qlease_get_last_error());
    return 1;
  }
  int rate_hz = atoi(argv[2]), call_count = atoi(argv[3]), trusting_count = 0;
  QleaseDetection detections[detection_count];
  QleaseMatch matches[detection_count];
  double durations_us[call_count];
  // The first three seconds fill the history of scans, and let the gateway introduce the robots.
  for (int call = -3 * rate_hz; call < call_count; call++, usleep(1000000 / rate_hz)) {
    for (int index = 0; index < detection_count; index++) {
      double x = atof(argv[4 + 2 * index]), y = atof(argv[5 + 2 * index]);
      detections[index] = (QleaseDetection){x + (drand48() - 0.5) / 10, y + (drand48() - 0.5) / 10, 0.04, QLEASE_CLASS_ROBOT};
    }
    QleasePose pose = {.map = "floor-1", .time_us = qlease_read_time_us(), .yaw = drand48() / 1000, .sigma_m = 0.03};
    QleaseSurroundings result;
    double start_us = read_time_us();
    qlease_check_detections(client, "zone-0", &pose, detections, detection_count, matches, &result);
    if (call >= 0) {
      durations_us[call] = read_time_us() - start_us;
      trusting_count += isinf(result.speed_limit_m_s);
    }
  }
  qsort(durations_us, call_count, sizeof(double), compare_durations);
  printf("%.1f %.1f %.4f\n", durations_us[call_count / 2], durations_us[call_count * 99 / 100], (double)trusting_count / call_count);
  qlease_free_client(client);
}
