"""Marks the tests that show an open bug. The README lists each one."""

import pytest


class KnownBugError(AssertionError):
    """The assertion that an open bug violates."""


def known_bug(reason):
    """Expects the test to fail in check_known_bug. It fails if it passes, or fails elsewhere."""
    return pytest.mark.xfail(reason=reason, raises=KnownBugError, strict=True)


def check_known_bug(condition, message=""):
    """Asserts a condition that will hold once the bug is fixed."""
    if not condition:
        raise KnownBugError(message)
