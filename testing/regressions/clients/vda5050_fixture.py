"""Vehicle states for the tests of `qlease-vda5050`."""

import time

from client_fixture import Vda5050Site, poll_until


def is_paused_after_resume(site: Vda5050Site, serial_number: str, timeout_s: float) -> bool:
    """Report a pause and then a resume, and return whether a startPause follows in `timeout_s`."""
    topic = f"uagv/v2/acme/{serial_number}/state"
    site.client.publish(topic, '{"paused":true}')
    time.sleep(1)
    site.pause_times.pop(serial_number, None)
    site.client.publish(topic, '{"paused":false}')
    return bool(poll_until(lambda: serial_number in site.pause_times, timeout_s))
