"""The rounds of a campaign. Each applies one kind of fault around a burst of losses, or around an
operator's shed, and then repairs the nodes and the grid."""

import json
import subprocess
import time
from pathlib import Path

from client_log import get_time_us
from recording_client import RecordingClient, select_members

DISKS = ("intact", "old", "empty")
OBSERVATION_S = 5
BEYOND_TABLE_LIFE_S = 14
SETTLING_S = 6
RECOVERY_TIMEOUT_S = 90


def format_nodes(role: str, indices) -> list[str]:
    return [f"{role}:{index}" for index in sorted(indices)]


class FaultRounds:
    def __init__(self, client: RecordingClient, run_directory: Path) -> None:
        self.client = client
        self.random = client.random
        self.run_directory = run_directory
        self.grid = json.loads((run_directory / "grid.json").read_text())
        self.contingencies: list[int] = []
        self.entry: dict = {}
        self.assessed_episodes: set[str] = set()

    def run_step(self, action: str, **keys: object) -> dict:
        command = [self.client.bin_directory / "ras-sim", "step", "-o", self.run_directory, action]
        command += [f"{key}={json.dumps(value)}" for key, value in keys.items()]
        result = subprocess.run(command, capture_output=True, text=True)
        if result.returncode != 0:
            raise RuntimeError(f"step {action} {keys} failed: {result.stderr}")
        return json.loads(result.stdout)

    def read_api(self, path: str, **options: object) -> dict:
        status, response = self.client.send_until_decided("GET", path, timeout_s=10, **options)
        if status != 200:
            raise RuntimeError(f"GET {path} returned {status}: {response}")
        return response

    def wait_randomly(self, min_s: float, max_s: float) -> None:
        time.sleep(self.random.uniform(min_s, max_s))

    def choose_losses(self, is_lines_only: bool = False) -> None:
        rows = [row for row in self.read_api("/matrix")["contingencies"] if abs(row["flow_mw"]) > 5]
        if is_lines_only:
            kinds = [rule["kind"] for rule in self.grid["contingencies"]]
            rows = [row for row in rows if kinds[row["contingency"]] == "line"]
        rows.sort(key=lambda row: -row["feeder_count"])
        with_units = [row for row in rows if row["units"]]
        pools = [with_units, with_units, rows[:10], [row for row in rows if row["feeder_count"]]]
        chosen = [
            self.random.choice(self.random.choice(pools) or rows)["contingency"]
            for _ in range(self.random.choice((1, 1, 2, 3, 3)))
        ]
        # In the test bed, a unit whose own loss is scheduled ignores a trip command.
        armed = {unit for row in rows if row["contingency"] in chosen for unit in row["units"]}
        rules = self.grid["contingencies"]
        self.contingencies = [
            index
            for index in dict.fromkeys(chosen)
            if rules[index]["kind"] == "line" or rules[index]["element"] not in armed
        ]
        path = "/entry?contingencies=" + ",".join(map(str, self.contingencies))
        self.entry = self.read_api(path, reduce=lambda _: None)

    def trip_elements(self) -> None:
        offsets_ms = [0, *sorted(self.random.randrange(200) for _ in self.contingencies[1:])]
        self.run_step("trip", contingencies=self.contingencies, offsets_ms=offsets_ms)

    def trip_and_observe(self, min_delay_s: float = 0, max_delay_s: float = 3) -> None:
        self.wait_randomly(min_delay_s, max_delay_s)
        self.trip_elements()
        time.sleep(OBSERVATION_S)

    def choose_target_substations(self) -> list[str]:
        """A fifth of the entry's substations, and a few others."""
        buses = [self.grid["feeders"][feeder]["bus"] for feeder in self.entry["feeders"]]
        buses += [self.grid["generators"][unit["unit"]]["bus"] for unit in self.entry["units"]]
        targets = sorted({self.grid["buses"][bus]["substation"] for bus in buses})
        chosen = self.random.sample(targets, -(-len(targets) // 5))
        chosen += self.random.sample(range(len(self.grid["substations"])), 3)
        return format_nodes("substation", set(chosen))

    def choose_controllers(self, count: int) -> list[str]:
        indices = self.random.sample(range(self.client.controller_count), count)
        return format_nodes("controller", indices)

    def choose_zones(self) -> list[str]:
        zone_count = len(self.grid["zones"])
        return format_nodes("zone", self.random.sample(range(zone_count), -(-zone_count // 4)))

    def play_no_fault(self) -> None:
        self.trip_and_observe()

    def play_killed_leader(self) -> None:
        nodes = self.run_step("kill", nodes="leader")["nodes"]
        self.trip_and_observe()
        self.run_step("restart", nodes=nodes, disk=self.random.choice(DISKS[1:]))

    def play_paused_leader(self) -> None:
        nodes = self.run_step("pause", nodes="leader")["nodes"]
        self.trip_and_observe()
        self.run_step("resume", nodes=nodes)

    def play_isolated_leader(self) -> None:
        self.run_step("partition", nodes="leader", one_way=self.random.random() < 0.5)
        self.trip_and_observe()

    def play_two_disks_lost_after_loss(self) -> None:
        self.trip_elements()
        self.wait_randomly(0.2, 1)
        leader = self.run_step("power_loss", nodes="leader", torn_writes=True)["nodes"]
        other = next(node for node in self.choose_controllers(2) if node not in leader)
        self.run_step("restart", nodes=other, disk="empty")
        self.run_step("restart", nodes=leader, disk="old")
        time.sleep(OBSERVATION_S)

    def play_controller_blackout_after_loss(self) -> None:
        self.trip_elements()
        self.wait_randomly(0.2, 1)
        self.run_step("power_loss", nodes="controllers", torn_writes=True)
        time.sleep(OBSERVATION_S)
        self.run_step("restart", nodes="controllers")

    def play_no_quorum(self) -> None:
        nodes = self.choose_controllers(3)
        self.run_step("pause", nodes=nodes)
        self.trip_and_observe(BEYOND_TABLE_LIFE_S, BEYOND_TABLE_LIFE_S + 2)
        self.run_step("resume", nodes=nodes)

    def play_dead_detector_side(self) -> None:
        nodes = "detectors:" + self.random.choice("AB")
        self.run_step("kill", nodes=nodes)
        self.trip_and_observe(0, 6)
        self.run_step("restart", nodes=nodes, disk=self.random.choice(DISKS[1:]))

    def play_paused_detector_side(self) -> None:
        nodes = "detectors:" + self.random.choice("AB")
        self.run_step("pause", nodes=nodes)
        self.wait_randomly(0, 6)
        self.trip_elements()
        self.wait_randomly(0, 3)
        self.run_step("resume", nodes=nodes)
        time.sleep(OBSERVATION_S)

    def play_silent_site(self) -> None:
        """No lease retires a version meanwhile, so the other sites' events are held."""
        rules = [self.grid["contingencies"][index] for index in self.contingencies]
        used = {
            rule.get(key) for rule in rules for key in ("detector_site", "remote_detector_site")
        }
        site = self.random.choice(sorted(set(range(len(self.grid["detector_sites"]))) - used))
        self.run_step("partition", nodes=format_nodes("detector", (2 * site, 2 * site + 1)))
        self.trip_and_observe(2, 8)

    def play_killed_targets(self) -> None:
        nodes = self.choose_target_substations()
        self.run_step("kill", nodes=nodes)
        self.trip_and_observe(0, 1)
        self.run_step("restart", nodes=nodes, disk=self.random.choice(DISKS[1:]))

    def play_paused_targets(self) -> None:
        nodes = self.choose_target_substations()
        self.run_step("pause", nodes=nodes)
        self.trip_and_observe(0, 1)
        self.run_step("resume", nodes=nodes)

    def play_isolated_targets(self) -> None:
        nodes = self.choose_target_substations()
        self.run_step("partition", nodes=nodes, one_way=self.random.random() < 0.5)
        self.trip_and_observe(0, 1)

    def play_isolated_plants(self) -> None:
        buses = [self.grid["generators"][unit["unit"]]["bus"] for unit in self.entry["units"]]
        substations = {self.grid["buses"][bus]["substation"] for bus in buses} or {0}
        self.run_step("partition", nodes=format_nodes("substation", substations), one_way=True)
        self.trip_and_observe(0, 1)

    def play_replay_to_restarted_targets(self) -> None:
        self.trip_and_observe()
        self.run_step("close_by_hand")
        self.run_step("restart", nodes=self.choose_target_substations(), disk="empty")
        self.run_step("restart", nodes=self.choose_target_substations(), disk="old")
        for _ in range(3):
            self.run_step("replay_packets", age_s=9)
            time.sleep(0.7)

    def play_lost_plane(self) -> None:
        self.run_step("partition", nodes="all", planes=[self.random.choice("AB")])
        self.trip_and_observe()

    def play_degraded_zones(self) -> None:
        self.run_step("partition", nodes=self.choose_zones(), **{"from": "controllers"})
        self.trip_and_observe(BEYOND_TABLE_LIFE_S, BEYOND_TABLE_LIFE_S + 2)

    def play_split(self) -> None:
        side = self.choose_zones() + self.choose_controllers(2)
        selectors = format_nodes("zone", range(len(self.grid["zones"])))
        selectors += format_nodes("controller", range(self.client.controller_count))
        others = [selector for selector in selectors if selector not in side]
        self.run_step("partition", nodes=side, **{"from": others})
        self.trip_and_observe(BEYOND_TABLE_LIFE_S, BEYOND_TABLE_LIFE_S + 2)

    def play_jammed_breakers(self) -> None:
        feeders = self.entry["feeders"][::4]
        units = [unit["unit"] for unit in self.entry["units"][:1]]
        self.run_step("jam_breakers", feeders=feeders, units=units)
        self.trip_and_observe(0, 1)
        self.run_step("jam_breakers", feeders=[], units=[])
        failures = self.read_api("/breaker-failures")
        body = {
            "feeders": [item["feeder"] for item in failures["items"]],
            "units": [item["unit"] for item in failures["unit_items"]],
        }
        if body["feeders"] or body["units"]:
            self.send_command("/breaker-clearances", body)

    def play_restoration_across_failover(self) -> None:
        self.trip_and_observe()
        self.run_step("restore", repeat=False)
        self.wait_randomly(0.5, 4)
        self.run_step("restart", nodes="leader", disk=self.random.choice(DISKS))
        time.sleep(10)

    def play_manual_shed_across_failover(self) -> None:
        """The first attempt is abandoned, and its controller's leader dies."""
        load_mw = 0.004 * sum(feeder["load_mw"] for feeder in self.grid["feeders"])
        body = {"load_mw": round(load_mw, 1), "comment": self.client.create_comment()}
        timeout_s = self.random.uniform(0.05, 0.5)
        controller = self.client.choose_controller()
        self.client.send_request(controller, "POST", "/manual-sheds", body, timeout_s=timeout_s)
        self.run_step("restart", nodes="leader", disk=self.random.choice(DISKS))
        self.send_command("/manual-sheds", body)
        time.sleep(OBSERVATION_S)
        self.send_command("/restorations", {})
        time.sleep(2 * OBSERVATION_S)

    def play_monitor_only(self) -> None:
        """Only lines trip, since a loss of supply with no shed would collapse the grid."""
        self.choose_losses(is_lines_only=True)
        self.set_monitor_only("on")
        self.run_step("power_loss", nodes=self.choose_target_substations(), torn_writes=True)
        self.run_step("restart", nodes="down")
        self.run_step("restart", nodes="leader")
        if self.random.random() < 0.5:
            self.trip_and_observe(3, 6)
        else:
            self.play_no_quorum()
        self.wait_for_recovery()
        self.run_step("close_by_hand")
        time.sleep(SETTLING_S)
        self.set_monitor_only("off")

    def set_monitor_only(self, position: str) -> None:
        if (
            self.client.run_rasctl("monitor-only", position, "--yes", "--wait", "60", comment=None)
            != 0
        ):
            raise RuntimeError(f"not every substation has confirmed monitor-only {position}")

    def send_command(self, route: str, body: dict) -> None:
        body = {"comment": self.client.create_comment()} | body
        self.client.send_until_decided("POST", route, body, timeout_s=12)

    def wait_for_recovery(self) -> None:
        start_us = get_time_us()
        end_s = time.monotonic() + RECOVERY_TIMEOUT_S
        pending = set(range(self.client.controller_count))
        while pending and time.monotonic() < end_s:
            for controller in sorted(pending):
                status, body = self.client.send_request(controller, "GET", "/status")
                if status == 200 and body["is_armed"]:
                    counts = [body[role] for role in ("substations", "detectors")]
                    if not any(count["silent"] or count["degraded"] for count in counts):
                        pending.remove(controller)
            time.sleep(0.2)
        self.client.log.write_record("recovery", start_us=start_us, is_complete=not pending)

    def assess_episodes(self) -> None:
        """Records what the table of each new episode had stated about its losses."""
        for episode in self.read_api("/episodes?limit=10", reduce=lambda _: None)["items"]:
            key = json.dumps([episode["version"], episode["event_ids"]])
            if key in self.assessed_episodes or episode["version"] == 0:
                continue
            self.assessed_episodes.add(key)
            pairs = zip(episode["event_ids"], episode["event_commanded_by"], strict=True)
            event_ids = [event_id for event_id, cause in pairs if not cause]
            for count in range(1, len(event_ids) + 1):
                ids = ",".join(event_id.split("-")[0] for event_id in event_ids[:count])
                path = f"/entry?contingencies={ids}&version={episode['version']}"
                self.client.send_until_decided(
                    "GET", path, timeout_s=20, event_ids=event_ids[:count]
                )
            self.client.send_until_decided(
                "GET",
                f"/tables/{episode['version']}",
                timeout_s=20,
                reduce=lambda table: (
                    select_members(table, "version", "digest", "snapshot_time_us")
                    | select_members(table["details"], "base_overloads")
                ),
            )

    def cancel_restorations(self) -> None:
        for action in self.read_api("/actions?limit=50", reduce=lambda _: None)["items"]:
            command = action["command"] or {}
            if command.get("kind") == "restoration" and command["expires_at_us"]:
                self.send_command("/cancellations", {"command_id": command["command_id"]})

    def play_round(self, name: str) -> None:
        self.choose_losses()
        self.client.log.write_record("round", name=name)
        getattr(self, f"play_{name}")()
        self.run_step("heal")
        self.wait_for_recovery()
        self.assess_episodes()
        self.cancel_restorations()
        self.run_step("close_by_hand")
        if self.random.random() < 0.2:
            self.run_step("snapshot_disk", nodes="controllers")
        time.sleep(SETTLING_S)


ROUND_NAMES = [
    name.removeprefix("play_")
    for name in vars(FaultRounds)
    if name.startswith("play_") and name != "play_round"
]
