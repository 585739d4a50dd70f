// Prints the mean time of one call in nanoseconds. Every peer must be trusted in zone 0.
// check_peer cycles through the peers, and check_surroundings has them all as neighbours.
#include <math.h>
#include <stdio.h>
#include <string.h>

#include "qlease.h"

enum { PEER_CHECK_COUNT = 5000000 };

int main(int argc, const char **argv) {
  QleaseClient *client;
  if (argc < 4 || qlease_connect_client(argv[1], &client)) {
    fprintf(stderr, "%s\nusage: benchmark AGENT_SOCKET check_peer|check_surroundings PEER_ID...\n",
            qlease_get_last_error());
    return 1;
  }
  const char **peer_ids = argv + 3;
  int peer_count = argc - 3;
  bool is_peer_check = strcmp(argv[2], "check_peer") == 0;
  int call_count = is_peer_check ? PEER_CHECK_COUNT : PEER_CHECK_COUNT / peer_count;
  uint64_t start_us = qlease_read_time_us();
  for (int index = 0; index < call_count; index++) {
    QleaseVerdict verdict;
    QleaseSurroundings surroundings;
    if (is_peer_check) {
      qlease_check_peer(client, peer_ids[index % peer_count], 0, &verdict);
    } else {
      qlease_check_surroundings(client, "zone-0", peer_ids, peer_count, NULL, 0, NULL, &surroundings);
    }
    if (is_peer_check ? !verdict.is_trusted : !isinf(surroundings.speed_limit_m_s)) {
      fprintf(stderr, "call %d of %s did not trust every peer\n", index, argv[2]);
      return 1;
    }
  }
  printf("%.1f\n", (double)(qlease_read_time_us() - start_us) * 1000 / call_count);
  qlease_free_client(client);
}
