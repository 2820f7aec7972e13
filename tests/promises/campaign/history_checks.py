"""P7 and the API's contract: acknowledged records survive, writes apply once, and reads are
linearizable."""

from bisect import bisect_left
from collections import Counter, defaultdict
from itertools import accumulate, pairwise

from campaign_record import CampaignRecord, get_breaker
from fault_history import SECOND_US
from findings import Findings

MAX_COMMAND_TIME_ERROR_US = SECOND_US
RASCTL_REFUSALS = (2, 4)
# Members that each controller derives from its own telemetry or reports.
LOCAL_MEMBERS = ("state", "pending_substation_count", "status_counts", "deferred_mw")


def list_stored_trips(record: CampaignRecord) -> list[dict]:
    return record.get_history("/trips") + record.get_history("/unit-trips")


def map_event_ids(record: CampaignRecord) -> dict[str, str]:
    """The stored ID of each ID that a detector has used."""
    event_ids = {event["event_id"]: event["event_id"] for event in record.get_history("/events")}
    for event_id in list(event_ids):
        for read in record.list_reads(f"/events/{event_id}"):
            event_ids = dict.fromkeys(read["response"]["aliases"], event_id) | event_ids
    return event_ids


def check_equal_histories(record: CampaignRecord, findings: Findings) -> None:
    for route, histories in record.histories.items():
        copies = {
            controller: [
                {name: value for name, value in item.items() if name not in LOCAL_MEMBERS}
                for item in items
            ]
            for controller, items in histories.items()
        }
        for controller, items in copies.items():
            differences = [
                pair for pair in zip(items, copies[0], strict=False) if pair[0] != pair[1]
            ]
            detail = f"{route} of controllers {controller} and 0: {differences[:1]}"
            findings.check_rule("P7 equal histories", items == copies[0], detail)


def check_acknowledgements(record: CampaignRecord, findings: Findings) -> None:
    event_ids = map_event_ids(record)
    trips = list_stored_trips(record)
    stored = {(trip["event_id"], get_breaker(trip)) for trip in trips}
    for event in record.list_stream_events("acknowledgement"):
        for item in (item for item in event["data"] if "test" not in item["event_id"]):
            event_id = event_ids.get(item["event_id"])
            is_event = item["feeder"] is None and item.get("unit") is None
            is_stored = event_id and (is_event or (event_id, get_breaker(item)) in stored)
            detail = is_stored or f"controller {event['controller']} at {event['time_us']}: {item}"
            findings.check_rule("P7 acknowledged item survives", is_stored, detail)
    commands = {(get_breaker(trip), trip["commanded_at_us"]) for trip in trips}
    for read in record.list_reads("/trips") + record.list_reads("/unit-trips"):
        for trip in (read["response"] or {"items": []})["items"]:
            is_stored = (get_breaker(trip), trip["commanded_at_us"]) in commands
            findings.check_rule("P7 listed trip survives", is_stored or trip["is_inferred"], trip)


def check_true_history(record: CampaignRecord, findings: Findings) -> None:
    stored_us = defaultdict(list)
    for trip in list_stored_trips(record):
        breaker, time_us = get_breaker(trip), trip["commanded_at_us"]
        if trip["outcome"] == "blocked":
            burst = record.find_burst(time_us)
            findings.check_rule("P7 stored block is true", burst and burst.is_monitor_only, trip)
            continue
        if trip["outcome"] == "tripped":
            stored_us[breaker].append(time_us)
        commands = [
            command
            for command in record.commands_by_breaker.get(breaker, ())
            if command.get("cause") == trip["cause"]
            and abs(command["time_us"] - time_us) < MAX_COMMAND_TIME_ERROR_US
        ]
        has_opened = record.was_open(breaker, time_us, time_us + MAX_COMMAND_TIME_ERROR_US)
        findings.check_rule("P7 stored trip was commanded", commands, trip)
        if trip["outcome"] == "tripped":
            findings.check_rule("P7 stored opening is true", has_opened, trip)
        else:  # A position that arrives late looks like a failure.
            detail = f"{record.describe_stalls(time_us, time_us + 200_000)}, {trip}"
            findings.check_rule("P7 stored failure is true", not has_opened, detail, is_timing=True)
    for breaker, openings in record.openings.items():
        for time_us, _, command in openings:
            count = sum(abs(t - time_us) < MAX_COMMAND_TIME_ERROR_US for t in stored_us[breaker])
            is_running = record.faults.is_running(
                record.get_substation(breaker), time_us, time_us + SECOND_US
            )
            limit = None if is_running or count else "the substation died before its confirmation"
            findings.check_rule("P7 opening is stored once", count == 1, (count, command), limit)


def check_linearizable_settings(record: CampaignRecord, findings: Findings) -> None:
    """The settings are a register with numbered revisions, so it is linearizable if no answer has
    a lower revision than one that ended before it began, or one that was not yet requested."""
    writes = record.requests["PATCH", "/settings"]
    reads = record.list_reads("/settings")
    answers = sorted(reads + [w for w in writes if w["status"] == 200], key=lambda a: a["time_us"])
    ends_us = [answer["time_us"] for answer in answers]
    floors = [0, *accumulate((answer["response"]["revision"] for answer in answers), max)]
    revisions = {item["revision"]: item for item in record.get_history("/settings/history")}
    first_writes = {write["body"]["comment"]: write for write in reversed(writes)}
    for read in reads:
        floor = floors[bisect_left(ends_us, read["start_us"])]
        findings.check_rule("API read is current", read["response"]["revision"] >= floor, read)
    for answer in answers:
        response = answer["response"]
        is_kept = revisions.get(response["revision"], {}).get("comment") == response["comment"]
        if write := first_writes.get(response["comment"]):
            is_kept &= write["start_us"] < answer["time_us"]
            is_kept &= response["revision"] == write["body"]["expected_revision"] + 1
            for name, value in write["body"]["changes"].items():
                is_kept &= response["settings"].get(name, []) == value
        findings.check_rule("API revision is the committed one", is_kept, answer)


def check_writes_apply_once(record: CampaignRecord, findings: Findings) -> None:
    counts = Counter(action["comment"] for action in record.get_history("/actions"))
    attempts = defaultdict(list)
    for request in record.clients["request"]:
        if request["body"]:
            attempts[request["body"]["comment"]].append(request)
    for comment, requests in attempts.items():
        statuses = [request["status"] for request in requests]
        is_accepted = bool({200, 202, 502} & set(statuses))
        is_refused = 409 in statuses or 400 in statuses
        expected = {1} if is_accepted else {0} if is_refused else {0, 1}
        findings.check_rule(
            "API write applies once",
            counts[comment] in expected and not (is_accepted and is_refused),
            f"{requests[0]['route']} {comment}: statuses {statuses}, {counts[comment]} actions",
        )
    for run in (run for run in record.clients["rasctl"] if run["comment"]):
        status = run["exit_status"]
        # A test that has found a fault is committed, and gives 1 like a refusal.
        is_refused = status in RASCTL_REFUSALS or (status == 1 and run["arguments"][0] != "test")
        expected = {1} if status == 0 else {0} if is_refused else {0, 1}
        findings.check_rule("rasctl exit status is true", counts[run["comment"]] in expected, run)
    for request in record.clients["request"]:
        is_documented = request["status"] in (0, 200, 202, 409, 502, 503)
        findings.check_rule("API status is expected", is_documented, is_documented or request)


def check_events_are_read_back(record: CampaignRecord, findings: Findings) -> None:
    event_ids = map_event_ids(record)
    acknowledged_us = {
        event_ids.get(item["event_id"]): event["time_us"]
        for event in reversed(record.list_stream_events("acknowledgement"))
        for item in event["data"]
    }
    times_us = {e["event_id"]: e["detected_at_us"] for e in record.get_history("/events")}
    for read in (read for read in record.list_reads("/events") if read["response"]):
        items = read["response"]["items"]
        is_last_page = read["response"]["next_cursor"] is None
        oldest_us = 0 if is_last_page else items[-1]["detected_at_us"] + 100_000
        missing = {
            event_id
            for event_id, time_us in acknowledged_us.items()
            if time_us < read["start_us"] and times_us.get(event_id, 0) > oldest_us
        } - {event_ids.get(item["event_id"]) for item in items}
        detail = f"controller {read['controller']} at {read['start_us']} lacks {missing}"
        findings.check_rule("API read has acknowledged events", not missing, detail)


def check_quorum_refusals(record: CampaignRecord, findings: Findings) -> None:
    for request in record.clients["request"]:
        node, interval = (
            f"controller:{request['controller']}",
            (request["start_us"], request["time_us"]),
        )
        peer_count = sum(
            peer == node
            or not (
                record.faults.is_separated(peer, node, *interval)
                or record.faults.is_separated(node, peer, *interval)
            )
            for peer in record.controllers
        )
        if 2 * peer_count < len(record.controllers) and request["method"] == "GET":
            is_marked = request["status"] != 200 or request["is_stale"]
            findings.check_rule("API minority refuses or marks stale", is_marked, request)


def check_stream_continuity(record: CampaignRecord, findings: Findings) -> None:
    for controller in range(len(record.controllers)):
        events = [e for e in record.clients["stream"] if e["controller"] == controller]
        for previous, event in pairwise(events):
            stream, number = previous["id"].split("-")
            expected_id = f"{stream}-{int(number) + (event['event'] != 'status')}"
            is_continuous = event["event"] == "reset" or event["id"] == expected_id
            detail = f"controller {controller}: {previous['id']}, {event['event']} {event['id']}"
            findings.check_rule("API stream has no silent gap", is_continuous, detail)


HISTORY_CHECKS = (
    check_equal_histories,
    check_acknowledgements,
    check_true_history,
    check_linearizable_settings,
    check_writes_apply_once,
    check_events_are_read_back,
    check_quorum_refusals,
    check_stream_continuity,
)
