#!/usr/bin/env python3
"""Runs the playbooks with the oldest supported ansible-core, which Debian 12 has."""

from ansible_versions import run_with_ansible

run_with_ansible("2.14.18")
