#!/usr/bin/env python3
"""Removes an operator who has a join token, and adds the same name with a new key.
--control adds the new key under another name.
"""

from reports_harness import IS_CONTROL, run_doctor, run_qlease, run_scenario
from submission_harness import CONFIG, add_operator, create_key, list_tokens


def has_token_warning(token_id):
    return any(token_id in check["details"] for check in run_doctor(CONFIG)[1])


def check_scenario(replicas):
    add_operator("eva", "site-operator --site north")
    run_qlease("robot join-token create --site north --zone dock --out token", "eva/direct.toml")
    token_id = list_tokens()[0]["id"]
    run_qlease("operator remove eva --yes")
    assert has_token_warning(token_id), "doctor does not warn after the removal"
    create_key("new")
    name = "eva-2" if IS_CONTROL else "eva"
    run_qlease(f"operator add {name} --public-key new/operator.pub --role viewer --yes")
    assert list_tokens()[0]["state"] == "usable"
    has_warning = has_token_warning(token_id)
    return not has_warning, f"the removed key's token is usable, and has_warning is {has_warning}"


run_scenario(check_scenario)
