#!/usr/bin/env python3
"""Act as each robot's planner, and print the Unix time and the count of slowed robots at 10 Hz."""

import time

from upgrade_site import count_slowed_robots

if __name__ == "__main__":
    while True:
        slowed_count = count_slowed_robots()
        print(f"{time.time():.3f} {slowed_count}", flush=True)
        time.sleep(0.1)
