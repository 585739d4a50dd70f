"""Runs a check against a `qlease dev` cluster in a private network namespace."""

import contextlib
import http.client
import json
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

QLEASE = str(Path(sys.argv[1]).resolve())
IS_CONTROL = "--control" in sys.argv


def run_qlease(*arguments, check=False):
    result = subprocess.run(
        [QLEASE, *arguments],
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
        timeout=60,
        check=check,
    )
    print(result.stdout)
    return result


def list_ids(status):
    robots = json.loads(subprocess.check_output([QLEASE, "robot", "list", "--output", "json"]))
    return [robot["id"] for robot in robots if robot["status"] == status]


def apply_change(action, text):
    Path("ids.txt").write_text(text)
    return run_qlease("robot", action, "--ids-from", "ids.txt", "--reason", "test", "--yes")


def import_csv(text, *options, check=False):
    Path("robots.csv").write_text(text)
    return run_qlease("robot", "import", "robots.csv", "--yes", *options, check=check)


def check_revocation(text, expected_ids):
    result = apply_change("revoke", text)
    active_ids = sorted(set(expected_ids) & set(list_ids("active")))
    return result.returncode == 0 and bool(
        active_ids
    ), f"exit code {result.returncode}, still active: {active_ids}"


def run_check(check):
    if not os.environ.get("IS_ISOLATED"):
        os.environ["IS_ISOLATED"] = "1"
        os.execvp(
            "unshare", ["unshare", "--map-root-user", "--net", sys.executable, "-B", *sys.argv]
        )
    with tempfile.TemporaryDirectory() as directory:
        os.chdir(directory)
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        os.environ["QLEASE_CONFIG"] = f"{directory}/data/operator.toml"
        cluster = subprocess.Popen(
            [QLEASE, "dev", "--data-dir", "data", "--robots", "30"],
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )
        try:
            deadline = time.monotonic() + 60
            while not Path("data/operator.toml").exists() and time.monotonic() < deadline:
                time.sleep(0.1)
            assert "north-0012" in list_ids("active")
            is_present, message = check()
        except Exception as error:
            print(f"set-up failed: {error!r}")
            sys.exit(2)
        finally:
            cluster.terminate()
            cluster.wait()
    print(f"{'BUG' if is_present else 'OK'}: {message}")
    sys.exit(int(is_present))


@contextlib.contextmanager
def start_console():
    console = subprocess.Popen(
        [QLEASE, "console", "--port", "7999", "--token-file", "token"],
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
    )
    try:
        time.sleep(1.5)
        yield
    finally:
        console.kill()
        console.wait()


def post_json(path, body):
    connection = http.client.HTTPConnection("127.0.0.1", 7999, timeout=20)
    headers = {
        "Authorization": f"Bearer {Path('token').read_text().strip()}",
        "Content-Type": "application/json",
    }
    connection.request("POST", f"/api/v1{path}", json.dumps(body), headers)
    return json.load(connection.getresponse())
