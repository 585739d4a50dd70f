#!/usr/bin/env python3
"""Restarts replica 0 while two are down and its round trip to one of its four peers is 440 ms.

The control has a round trip of 200 ms.
"""

from distant_peer import check_restart
from storage_harness import run_reproduction

run_reproduction(lambda cluster, is_control: check_restart(cluster, 0.2 if is_control else 0.44))
