"""The shipped daemons against relays that behave as their manuals say."""

import time
import tomllib

import goose_wire
import pytest
from cluster_support import wait_until
from field_equipment import (
    FEEDER_MW,
    IMPORT_MW,
    TRIP_TIMEOUT_S,
    FieldEquipment,
    encode_boolean,
)
from field_site import FieldSite
from goose_wire import encode_element

# The mapping of release 0.1.0, in which each detector has one relay.
SINGLE_RELAY_MAPPING = """
[[subscription]]
reference = "{0}/LLN0$GO$Status"
data_set = "{0}/LLN0$Status"
app_id = 0x8100
revision = 1
member_count = 5

[[subscription.points]]
kind = "contingency"
index = 0
value = 0
position = 1
qualities = [2]
time = 3
operation_count = 4
"""
RELAY_CLOCK_ERROR_S = -37
RESIDUAL_MW = 1.2


class ImperfectRelays(FieldEquipment):
    """Each relay has a slow clock and a counter of its own. A test moves each input separately."""

    def __init__(self, wire, configs):
        super().__init__(wire, configs)
        self.inputs = {"is_closed": True, "count": 0, "mw": IMPORT_MW, "is_blocked": False}
        self.false_relay = None

    def set_inputs(self, **inputs):
        with self.lock:
            self.inputs |= inputs
            self.publish_all()

    def send_state(self, config, block, members, is_simulated=False):
        point = block["points"][0]
        if point["kind"] != "contingency":
            return super().send_state(config, block, members, is_simulated)
        is_false = point.get("relay", 0) == self.false_relay
        inputs = self.inputs | ({"is_closed": False, "count": 9, "mw": 0} if is_false else {})
        clock = time.time() + RELAY_CLOCK_ERROR_S
        quality = encode_element(0x84, goose_wire.QUALITY_GOOD)
        position = goose_wire.POSITION_CLOSED if inputs["is_closed"] else goose_wire.POSITION_OPEN
        if "power_element" in point:
            has_current = inputs["is_closed"] and not inputs["is_blocked"]
            members = [encode_boolean(has_current), encode_boolean(inputs["is_blocked"]), quality]
        else:
            members = [
                goose_wire.encode_float(inputs["mw"]),
                encode_element(0x84, position),
                quality,
                goose_wire.encode_time(0x91, clock),
                goose_wire.encode_integer(0x86, inputs["count"] + sum(block["reference"].encode())),
            ]
        pdu = goose_wire.encode_pdu(block, self.advance_state_number(config, block), clock, members)
        return self.wire.send_pdu(config, block["app_id"], pdu)


def use_mapping(site, mapping):
    for side in range(2):
        path = site.nodes / f"detector-{side}" / "station_lan.toml"
        text = path.read_text().split("[[")[0] + mapping.format(f"RELAY{side}")
        path.write_text(text)
        site.configs[side] = tomllib.loads(text)


@pytest.mark.parametrize("has_analogue_value", [True, False])
def test_single_relays_shed_once_through_a_failed_reclose_and_a_breaker_test(
    namespace, tmp_path, has_analogue_value
):
    site = FieldSite(namespace, tmp_path, "ethernet")
    use_mapping(site, SINGLE_RELAY_MAPPING.replace("value = 0", "value = 0" * has_analogue_value))
    with site.run_with_equipment(ImperfectRelays) as equipment:
        # Without a power input, 5 s in service stand for power.
        time.sleep(0 if has_analogue_value else 5)
        equipment.trip_interconnector()
        equipment.set_inputs(is_closed=False, count=1)
        wait_until(lambda: equipment.trips, TRIP_TIMEOUT_S)
        equipment.set_inputs(mw=RESIDUAL_MW)
        for count, open_s, closed_s in [(2, 0.5, 0.08), (3, 1.5, 1)]:
            time.sleep(open_s)
            equipment.set_inputs(is_closed=True)
            time.sleep(closed_s)
            equipment.set_inputs(is_closed=False, count=count)
        time.sleep(0.5)

    assert len(site.list_reported_events()) == 2
    assert FEEDER_MW * len(equipment.trips) <= IMPORT_MW


def test_one_relay_of_three_neither_causes_nor_prevents_the_shed_for_a_blocked_link(
    namespace, tmp_path
):
    site = FieldSite(namespace, tmp_path, "ethernet")
    with site.run_with_equipment(ImperfectRelays) as equipment:
        equipment.false_relay = 1
        wait_until(
            lambda: any(
                record["alarm"] == "signal_disagreement"
                for record in site.read_log("detector-0", "alarm")
            )
        )
        assert not equipment.trips and not site.list_reported_events()
        loss_time = time.time()
        equipment.set_inputs(is_blocked=True)
        equipment.wait_for_trips(loss_time)
