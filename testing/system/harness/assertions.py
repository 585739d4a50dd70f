"""Assertions about conditions that change with time, and about known bugs."""

import math
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from typing import TypeVar

import pytest

Value = TypeVar("Value")


def poll_until(
    get_value: Callable[[], Value | None], timeout_s: float, interval_s: float = 0.05
) -> Value | None:
    """Returns the first true result of `get_value`, or None after `timeout_s`."""
    deadline = time.monotonic() + timeout_s
    while not (value := get_value()):
        if time.monotonic() >= deadline:
            return None
        time.sleep(interval_s)
    return value


def wait_until(
    get_value: Callable[[], Value | None],
    description: str,
    timeout_s: float = 60,
    interval_s: float = 0.05,
) -> Value:
    """Returns the first true result of `get_value`, and fails the test after `timeout_s`."""
    value = poll_until(get_value, timeout_s, interval_s)
    assert value, f"timeout of {timeout_s} s while waiting for: {description}"
    return value


def assert_holds(
    predicate: Callable[[], object], description: str, duration_s: float, interval_s: float = 0.05
) -> None:
    """Fails the test as soon as `predicate` is false within `duration_s`."""
    start_time = time.monotonic()
    is_violated = poll_until(lambda: not predicate(), duration_s, interval_s)
    assert not is_violated, f"false after {time.monotonic() - start_time:.2f} s: {description}"


def assert_figure(name: str, value: float, minimum: float = 0, maximum: float = math.inf) -> None:
    """Prints a measured `value`, and asserts that it is within its limits."""
    print(f"{name}: {value:.2f}")
    assert minimum <= value <= maximum, name


@contextmanager
def expect_known_bug(name: str) -> Iterator[None]:
    """Ends the test as an expected failure if an assertion in the block fails, and else fails it.

    `name` is the stem of the bug's file in journal/bugs. A failure outside the block is a failure.
    """
    try:
        yield
    except AssertionError as error:
        pytest.xfail(f"known bug {name}: {str(error).partition(chr(10))[0]}")
    pytest.fail(f"known bug {name} did not occur; if it is fixed, remove expect_known_bug")
