"""Tests that show that each check can fail."""
