"""The incident report and its COMTRADE export, through rasctl and every controller's API."""

import pytest
from cluster_support import wait_until


@pytest.fixture(scope="module")
def incident(cluster):
    """The final report of one loss, whose feeders a crew has closed."""
    event_id = cluster.trip_largest()["event_id"]
    substations = {record["substation"] for record in cluster.list_operations(command="trip")}

    def is_loss_shown():
        measurements = cluster.read_api("/measurements")
        return [loss["event_id"] for loss in measurements["losses"]] == [event_id] and (
            substations <= {shed["substation"] for shed in measurements["sheds"]}
        )

    wait_until(is_loss_shown)
    assert event_id in cluster.check_rasctl("measurements")
    assert max(substations) < len(cluster.read_api("/grid/map")["substation_positions"])
    cluster.restore_grid()
    wait_until(lambda: cluster.read_api("/measurements")["losses"] == [])

    def find_final_report():
        report = cluster.read_api(f"/incidents/{event_id}?operations=all")
        is_open = report["restoration"]["counted_until_us"] is not None
        return None if report["is_recording"] or is_open else report

    return wait_until(find_final_report, 120)


def export_record(cluster, directory):
    cluster.check_rasctl("incident", "comtrade", "latest", "-o", directory / "loss")
    return directory / "loss.cfg", directory / "loss.dat"


def test_every_controller_gives_the_same_report(cluster, incident, tmp_path):
    path = f"/incidents/{incident['incident_id']}"
    for controller in range(len(cluster.urls)):
        assert cluster.read_api(f"{path}?operations=all", controller) == incident
    summary = cluster.read_api(f"/incidents/{incident['started_at_us']}")
    assert len(summary["operations"]) == incident["failure_count"]
    assert summary | {"operations": incident["operations"]} == incident
    totals = cluster.read_api("/incidents")["items"][0]
    assert totals.items() <= incident.items()

    opened = {item["id"] for item in incident["operations"] if item["status"] == "opened"}
    assert opened == {record["feeder"] for record in cluster.list_operations(command="trip")}
    assert incident["restoration"]["energy_not_supplied_mwh"] > 0
    assert incident["frequency"]["measured"]["min_hz"] < incident["frequency"]["nominal_hz"]
    assert incident["incident_id"] in cluster.check_rasctl("incident", "list")
    text = cluster.check_rasctl("incident", "show", "latest", "--all")
    assert all(item["name"] in text for item in incident["operations"])

    configuration, data = export_record(cluster, tmp_path)
    files = cluster.read_api(f"{path}/comtrade", len(cluster.urls) - 1)
    assert configuration.read_bytes().decode() == files["cfg"]
    assert data.read_bytes().decode() == files["dat"]
    for incident_id, status in [("7-999", 404), ("12", 404), ("north", 400), ("9" * 30, 400)]:
        assert cluster.send_request("GET", f"/incidents/{incident_id}").status == status


def test_another_reader_gets_the_reports_values(cluster, incident, tmp_path):
    comtrade = pytest.importorskip("comtrade", reason="python-comtrade is not installed")
    record = comtrade.load(*map(str, export_record(cluster, tmp_path)))
    assert record.frequency == incident["frequency"]["nominal_hz"]
    trace = incident["trace"]
    assert record.trigger_time == pytest.approx(
        (incident["started_at_us"] - trace["started_at_us"]) / 1e6, abs=1e-5
    )
    for channel, name, values in zip(
        trace["channels"], record.analog_channel_ids, record.analog, strict=True
    ):
        assert channel["name"] in name
        expected = [float("nan") if value is None else value for value in channel["values"]]
        tolerance = 0.001 if channel["unit"] == "Hz" else 0.01
        stride = round(channel["step_ms"] / 100)
        assert list(values)[::stride] == pytest.approx(expected, abs=tolerance, nan_ok=True)
    assert list(record.status[0]) == [int(time >= record.trigger_time) for time in record.time]
