"""Checks a recorded history against the promises. It reads nothing but the history."""
