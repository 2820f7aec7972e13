"""Compares the API's documents of stored records across releases."""

import re

# Not stored: when this process learnt of a trip, what today's model concludes from a table, and
# which substations this process has heard with a revision.
COMPUTED_MEMBERS = re.compile(
    r" (/events/.* report_delay_ms|/matrix.* state"
    r"|/entry.* (is_secure|max_loading_percent|min_frequency_hz)"
    r"|/settings.* (state|pending_substation_count))"
)


def list_differences(expected, actual, path=""):
    """Returns a line for each value that is missing or changed. Objects may have new members."""
    if COMPUTED_MEMBERS.fullmatch(path):
        return []
    if isinstance(expected, dict) and isinstance(actual, dict):
        members = [(key, value, actual.get(key, "<missing>")) for key, value in expected.items()]
    elif isinstance(expected, list) and isinstance(actual, list) and len(expected) == len(actual):
        members = zip(range(len(expected)), expected, actual, strict=True)
    else:
        return [] if expected == actual else [f"{path}: expected {expected!r}, got {actual!r}"]
    return [line for key, *values in members for line in list_differences(*values, f"{path} {key}")]
