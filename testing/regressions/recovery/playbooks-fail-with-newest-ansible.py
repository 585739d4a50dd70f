#!/usr/bin/env python3
"""Runs the playbooks with the newest ansible-core."""

from ansible_versions import run_with_ansible

run_with_ansible("2.22", python_version="3.13")
