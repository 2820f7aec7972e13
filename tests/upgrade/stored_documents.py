"""Compares the API's documents of stored records across releases."""

import copy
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


def convert_functional_test(event):
    event["status_counts"] |= {"confirmed": event["status_counts"]["tripped"], "tripped": 0}
    event["tripped_mw"] = 0
    for target in event.get("targets", []):
        target |= {"status": target["status"].replace("tripped", "confirmed"), "trip": None}


def convert_test_row(row):
    row = row.replace(",detected,", ",test_started,").replace(",tripped,", ",confirmed,")
    return re.sub(r",table,(\d+),[\d.]+$", r",test,\1,", row)


def convert_released_documents(documents):
    """Returns a release's documents as the changelog's upgrade steps change them."""
    documents = copy.deepcopy(documents)
    for path, document in documents.items():
        if re.fullmatch(r"/events/.*test.*\.csv", path):
            document[:] = map(convert_test_row, document)
        elif path.startswith("/events") and not path.endswith(".csv"):
            for event in document.get("items", [document]):
                if event["is_test"]:
                    convert_functional_test(event)
        elif path.startswith("/actions"):
            for action in document["items"]:
                if (action.get("command") or {}).get("kind") == "functional_test":
                    action["command"]["actual_mw"] = 0
        elif path.startswith("/matrix"):
            for row in document["contingencies"]:
                row["entry_mw"] = row["armed_mw"]
    return remove_unarmed_amounts(documents)


def remove_unarmed_amounts(documents):
    """The releases show a contingency that is not armed as if it were."""
    documents = copy.deepcopy(documents)
    for path in filter(lambda path: path.startswith("/matrix"), documents):
        for row in documents[path]["contingencies"]:
            if row["state"] != "armed":
                for member in ("armed_mw", "feeder_count", "zone_mw", "verified_by"):
                    row.pop(member, None)
    return documents


def remove_accompanying_trips(documents):
    """The releases list a trip that names no event only in /trips, and not in a CSV file."""
    return {
        path: [row for row in document if not re.search(r",(manual|underfrequency),,[\d.]+$", row)]
        if path.endswith(".csv")
        else document
        for path, document in documents.items()
    }
