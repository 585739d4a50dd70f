"""Runs clients and faults against a cluster and records them. It judges nothing."""
