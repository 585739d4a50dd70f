#!/usr/bin/env python3
# expected-failure
"""Restarts replica 0 while two are down and its round trip to one of its four peers is 1.1 s.

The control has a round trip of 200 ms.
"""

from distant_peer import check_restart
from storage_harness import run_reproduction

run_reproduction(lambda cluster, is_control: check_restart(cluster, 0.2 if is_control else 1.1))
