"""Fleets of real agents on networks that the kernel translates, isolates or limits."""
