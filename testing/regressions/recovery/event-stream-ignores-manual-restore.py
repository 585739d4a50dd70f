#!/usr/bin/env python3
"""Resumes the event stream with `after=N` in a restored cluster from `init cluster --admin`.
--control restarts only the console.
"""

from event_follower import resume_after_recovery
from recovery_harness import run_reproduction

run_reproduction(lambda: resume_after_recovery(is_genesis_from_backup=False))
