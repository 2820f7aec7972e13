"""A pytest plugin that marks the real-time tests, and orders the tests for parallel workers."""

import pytest
from host_stalls import REAL_TIME_DIRECTORIES

# Their tests take the longest, so they start first and no worker ends much later than the others.
LONG_TEST_DIRECTORIES = {"models", "multihost", "oracle", "promises", "upgrade"}


def has_module_fixture(item):
    definitions = item._fixtureinfo.name2fixturedefs.values()
    return any(overrides[-1].scope == "module" for overrides in definitions)


@pytest.hookimpl(tryfirst=True)
def pytest_collection_modifyitems(items):
    for item in items:
        if item.path.parent.name not in REAL_TIME_DIRECTORIES:
            continue
        if not item.get_closest_marker("virtual_time"):
            item.add_marker("real_time")
        # Tests that share a cluster run on one worker, so each always has the same predecessors.
        if has_module_fixture(item):
            item.add_marker(pytest.mark.xdist_group(item.path.stem))
    items.sort(
        key=lambda item: (
            not item.get_closest_marker("xdist_group"),
            item.path.parent.name not in LONG_TEST_DIRECTORIES,
        )
    )
