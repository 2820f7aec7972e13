import pytest
from browser import Console
from cluster_support import SCENARIO_DIRECTORY
from live_cluster import LiveCluster


@pytest.fixture
def cluster(tmp_path):
    with LiveCluster(SCENARIO_DIRECTORY / "small.toml", tmp_path / "run") as live_cluster:
        yield live_cluster


@pytest.fixture
def console(cluster):
    browser = Console()
    try:
        browser.driver.get(cluster.urls[0])
        browser.log_in(cluster.description["user"], "incorrect")
        browser.retry_until(lambda: browser.get_text("[role=alert].critical"))
        browser.log_in(cluster.description["user"], cluster.description["password"])
        browser.wait_for_text("Safe import limit")
        yield browser
        assert browser.list_script_errors() == []
    finally:
        browser.driver.quit()
