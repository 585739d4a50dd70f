#!/usr/bin/env -S python3 -B
# expected-failure
"""Calls a frozen agent from a process with a 10 Hz interval timer. The control has no timer."""

import os
import signal
import time

from client_fixture import LibraryClient, SetupError, poll_until, run_reproduction


def reproduce_bug(cluster):
    agent = cluster.start_agent("amr-1")
    if (child_id := os.fork()) == 0:
        client = LibraryClient(agent)
        client.begin_contact("amr-2")
        os.kill(agent.process.pid, signal.SIGSTOP)
        time.sleep(0.2)
        if not cluster.is_control:
            signal.signal(signal.SIGALRM, lambda *_: None)
            signal.siginterrupt(signal.SIGALRM, False)
            signal.setitimer(signal.ITIMER_REAL, 0.1, 0.1)
        os._exit(int(client.begin_contact("amr-3") == 0))
    started_at = time.monotonic()
    result = poll_until(lambda: os.waitid(os.P_PID, child_id, os.WEXITED | os.WNOHANG), 15)
    if not result:
        return True, "qlease_begin_contact has not returned after 15 s"
    if result.si_status:
        raise SetupError(f"the caller's exit status is {result.si_status}, expected 0")
    duration_s = time.monotonic() - started_at
    return duration_s > 5, f"qlease_begin_contact failed after {duration_s:.1f} s"


run_reproduction(reproduce_bug)
