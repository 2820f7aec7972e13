import pytest
from cluster_support import write_small_scenario
from operator_support import OperatorCluster

SCENARIO = {
    "duration_s": 1,
    "grid": {"substations": 24, "zones": 3, "feeders": 120, "contingencies": 8},
    "system": {"telemetry_per_s": 400},
}


@pytest.fixture(scope="module")
def cluster(module_directory):
    """Each test leaves the grid restored and every node running."""
    scenario = write_small_scenario(module_directory / "scenario.toml", SCENARIO)
    with OperatorCluster(scenario, module_directory / "output") as running:
        running.check_rasctl("status", "--wait-healthy", 60)
        yield running
