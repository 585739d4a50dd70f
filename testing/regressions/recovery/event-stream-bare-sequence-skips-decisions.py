#!/usr/bin/env python3
"""Resumes the console's event stream with `after=N` after a recovery whose log has passed N.
--control restarts only the console.
"""

from event_follower import resume_after_recovery
from recovery_harness import run_reproduction

run_reproduction(resume_after_recovery)
