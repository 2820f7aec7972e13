"""P10: what the API and IEC 104 show is true, unless it is marked as stale."""

from campaign_record import CampaignRecord
from fault_history import SECOND_US
from findings import Findings
from shed_checks import TABLE_LIFE_US
from subscribers import FIRST_FEEDER_ADDRESS, FIRST_UNIT_ADDRESS

# A display may lag a breaker, or a node's failure, by this much: the documents promise an alarm
# within 4 s, and an opening with no record after 3 s.
MAX_LAG_US = 5 * SECOND_US
POINT_ON = 0x01
POINT_QUALITY = 0xF0


def is_heard(record: CampaignRecord, breaker, controller: int, start_us: int, end_us: int) -> bool:
    node = record.get_substation(breaker)
    return record.is_connected(node, start_us, end_us) and record.faults.has_path(
        node, f"controller:{controller}", start_us, end_us
    )


def list_wrong_positions(record, kind, shown, unknown, controller, start_us, end_us) -> list:
    """The breakers of heard substations that had the shown position at no time in the interval."""
    wrong = {index for index in shown if not record.was_open((kind, index), start_us, end_us)}
    wrong |= record.list_open_breakers(kind, start_us, end_us) - set(shown)
    return [
        (kind, index, "shown open" if index in shown else "shown closed")
        for index in sorted(wrong - set(unknown))
        if is_heard(record, (kind, index), controller, start_us, end_us)
    ]


def check_positions(record, findings, rule: str, display: tuple, start_us: int, end_us: int):
    """`display` is (kind, shown open, unknown, controller). A position that was true within twice
    MAX_LAG_US is late."""
    wrong = list_wrong_positions(record, *display, start_us - MAX_LAG_US, end_us)
    is_late = wrong and not list_wrong_positions(
        record, *display, start_us - 2 * MAX_LAG_US, end_us
    )
    detail = wrong and (
        f"controller {display[-1]} at {end_us}: {len(wrong)}, {wrong[:3]}, "
        + record.describe_stalls(start_us - MAX_LAG_US, end_us)
    )
    findings.check_rule(rule, not wrong, detail, is_timing=is_late)


def check_shown_breakers(record: CampaignRecord, findings: Findings) -> None:
    for route, kind, member in (
        ("/zones", "feeder", "shed_feeders"),
        ("/units", "unit", "tripped"),
    ):
        for read in record.list_reads(route):
            response, rule = read["response"], f"P10 {route} shows the open breakers"
            unknown = response.get("unconfirmed_feeders", ())
            display = (kind, set(response[member]), unknown, read["controller"])
            check_positions(record, findings, rule, display, read["start_us"], read["time_us"])


def check_iec104_points(record: CampaignRecord, findings: Findings) -> None:
    points, interrogated = {}, set()
    for item in record.clients["iec104"]:
        controller, time_us = item["controller"], item["time_us"]
        if item["event"] == "connected":
            points[controller] = {}
            interrogated.discard(controller)
        elif item["event"] == "interrogated":
            interrogated.add(controller)
        elif item["event"] == "points":
            points[controller].update(item["points"])
        elif controller in interrogated and record.faults.is_running(
            f"controller:{controller}", time_us - SECOND_US, time_us
        ):
            for kind, first in (("feeder", FIRST_FEEDER_ADDRESS), ("unit", FIRST_UNIT_ADDRESS)):
                values = {
                    address - first: value
                    for address, value in points[controller].items()
                    if 0 <= address - first < FIRST_UNIT_ADDRESS
                }
                shown = {index for index, value in values.items() if value & POINT_ON}
                unknown = {index for index, value in values.items() if value & POINT_QUALITY}
                rule, display = (
                    "P10 IEC 104 shows the open breakers",
                    (kind, shown, unknown, controller),
                )
                check_positions(record, findings, rule, display, time_us, time_us)


def check_shown_health(record: CampaignRecord, findings: Findings) -> None:
    for read in record.list_reads("/status"):
        status = read["response"]
        if status["is_armed"]:
            age_us = read["start_us"] - status["active_table"]["snapshot_time_us"]
            findings.check_rule("P10 armed has a live table", age_us <= TABLE_LIFE_US, read)
    field_nodes = [
        node
        for node, outages in record.faults.outages.items()
        if outages and node not in record.controllers
    ]
    for read in record.list_reads("/health"):
        interval = (read["start_us"] - MAX_LAG_US, read["time_us"])
        for node in (node for node in field_nodes if record.faults.is_stopped(node, *interval)):
            role, index = node.split(":")
            state = read["response"][role].get(index, "current")
            detail = f"controller {read['controller']} at {read['time_us']}: {node} is {state}"
            findings.check_rule("P10 stopped node is silent", state == "silent", detail)
    for read in record.list_reads("/matrix"):
        interval = (read["start_us"] - MAX_LAG_US, read["time_us"])
        if not record.faults.find_partitions(*interval):
            continue
        for contingency, rule in enumerate(record.grid["contingencies"]):
            sites = {rule["detector_site"], rule.get("remote_detector_site")} - {None}
            if all(
                record.faults.is_separated(f"detector:{2 * site + side}", controller, *interval)
                for site in sites
                for side in (0, 1)
                for controller in record.controllers
            ):
                findings.check_rule(
                    "P10 unheard site is not protected",
                    contingency not in read["response"]["protected"],
                    f"controller {read['controller']} at {read['time_us']}: {contingency}",
                )


def check_command_results(record: CampaignRecord, findings: Findings) -> None:
    actions = [action for action in reversed(record.get_history("/actions")) if action["command"]]
    for action in actions:
        command = action["command"]
        if command["kind"] == "functional_test":
            continue
        is_shed = command["kind"] == "manual_shed"
        later_us = [
            other["time_us"]
            for other in actions
            if other["time_us"] > action["time_us"] and other["command"]["kind"] == command["kind"]
        ]
        operations = [
            item
            for item in record.files["breakers"]
            if item["operated"]
            and action["time_us"] - SECOND_US < item["time_us"] < min(later_us, default=2**63)
            and (item.get("cause") == "manual" if is_shed else item["command"] == "close")
        ]
        operated = {item["feeder"] for item in operations}
        stated = set(command["operated_feeders"])
        if is_shed:
            load_mw = sum(item["load_mw"] for item in operations)
            largest_mw = max((item["load_mw"] for item in operations), default=0)
            is_true = stated <= operated <= stated | set(command["unconfirmed_feeders"])
            is_true &= load_mw <= 1.05 * command["requested_mw"] + largest_mw
            is_true &= command["state"] != "completed" or load_mw >= 0.94 * command["requested_mw"]
            findings.check_rule("P10 manual shed's result", is_true, (load_mw, operated, action))
        else:
            wrong = (stated - operated) | (operated & set(command["failed_feeders"]))
            findings.check_rule("P10 restoration's result", not wrong, (wrong, action))


def check_recovery(record: CampaignRecord, findings: Findings) -> None:
    aborts = record.clients["abort"]
    findings.check_rule("Every round ends", not aborts, aborts, is_timing=True)
    for recovery in record.clients["recovery"]:
        duration_s = (recovery["time_us"] - recovery["start_us"]) / SECOND_US
        findings.samples["recovery s"].append(duration_s)
        findings.check_rule("Every node recovers", recovery["is_complete"], recovery, None, True)


DISPLAY_CHECKS = (
    check_shown_breakers,
    check_iec104_points,
    check_shown_health,
    check_command_results,
    check_recovery,
)
