#!/usr/bin/env python3
"""Uses the keys operator.admin and operator.eva in one directory. --control names them admin.key
and eva.key.
"""

import os
import shutil

from submission_harness import (
    IS_CONTROL,
    add_operator,
    get_status,
    list_pending,
    run_qlease,
    run_scenario,
    save_revocation,
    write_config,
)


def check_scenario(replicas):
    add_operator("eva", "viewer")
    os.mkdir("keys")
    for name in "admin", "eva":
        key_file = f"{name}.key" if IS_CONTROL else f"operator.{name}"
        shutil.copy(f"{name}/operator.key", f"keys/{key_file}")
        write_config(f"keys/{name}.toml", 7700 if name == "admin" else 7400, key_file)
    digest = save_revocation("keys/admin.toml")
    exit_code = run_qlease("decision resend", "keys/eva.toml", check=False).returncode
    is_kept, status = digest in list_pending("keys/admin.toml"), get_status()
    return (
        not is_kept or status != "active",
        f"eva's resend exited with {exit_code}; admin's decision is kept: {is_kept}; robot is "
        f"{status}",
    )


run_scenario(check_scenario)
