"""A recording of a real trip, sent again to a detector that has restarted."""

from cluster_support import BIN_DIRECTORY, wait_until
from field_site import FieldSite


def test_restarted_detector_refuses_a_recorded_trip(namespace, tmp_path):
    site = FieldSite(namespace, tmp_path, "routable")
    recording = []
    with site.run_with_equipment() as equipment:
        send_pdu = equipment.wire.send_pdu

        def record_pdu(*arguments):
            recording.append(arguments)
            send_pdu(*arguments)

        equipment.wire.send_pdu = record_pdu
        wait_until(lambda: len(recording) > 2 * len(equipment.list_blocks()))
        equipment.trip_interconnector()
        equipment.wait_for_trips(equipment.tripped_at)
        with equipment.lock:
            site.processes["detector-0"].terminate()
            assert site.processes["detector-0"].wait() == 0
            config_path = site.nodes / "detector-0/node.toml"
            with (tmp_path / "detector-0.log").open("w") as log:
                namespace.start_process(
                    [BIN_DIRECTORY / "ras-detector", "--config", config_path], stdout=log
                )
            wait_until(lambda: site.read_log("detector-0", "armed"))
            for arguments in recording:
                send_pdu(*arguments)
            counters = wait_until(lambda: site.read_log("detector-0", "counters"))
            assert counters[-1].get("station_out_of_order")
            assert site.read_log("detector-0", "loss") == []
