// Prints the mean time of one trusting peer check, cycling through the given peers.
#include <stdio.h>

#include "qlease.h"

enum { CHECK_COUNT = 5000000 };

int main(int argc, char **argv) {
  QleaseClient *client;
  if (argc < 3 || qlease_connect_client(argv[1], &client)) {
    fprintf(stderr, "%s\nusage: benchmark AGENT_SOCKET PEER_ID...\n", qlease_get_last_error());
    return 1;
  }
  uint64_t start_us = qlease_read_time_us();
  for (int index = 0; index < CHECK_COUNT; index++) {
    QleaseVerdict verdict;
    const char *peer_id = argv[2 + index % (argc - 2)];
    qlease_check_peer(client, peer_id, 0, &verdict);
    if (!verdict.is_trusted) {
      fprintf(stderr, "peer %s is untrusted in zone 0: %s\n", peer_id, verdict.reason);
      return 1;
    }
  }
  printf("%.1f\n", (double)(qlease_read_time_us() - start_us) * 1000 / CHECK_COUNT);
  qlease_free_client(client);
}
