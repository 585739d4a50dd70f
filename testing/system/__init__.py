"""Tests of the built programs as real processes. docs/testing.md describes the fixtures."""
