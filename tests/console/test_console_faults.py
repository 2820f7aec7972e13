"""What the console shows while parts of the scheme fail."""

import time

from cluster_support import wait_until
from selenium.webdriver import ActionChains
from selenium.webdriver.common.by import By


def test_eight_tabs_stay_current_and_a_double_click_acknowledges_one_alarm(cluster, console):
    for _ in range(7):
        console.driver.switch_to.new_window("tab")
        console.driver.get(f"{cluster.urls[0]}/#/matrix")
        console.wait_for_text("protected")
    cluster.run_step("kill", "nodes=detectors")
    console.wait_for_text("unprotected: no working detector")
    console.open_page("what-if/0")
    console.wait_for_text("would not be detected")

    console.open_page("alarms")
    console.retry_until(lambda: "detector side lost" not in console.get_text())
    console.wait_for_text("detector site lost", "tbody tr")
    console.click("Runbook")
    console.wait_for_text("Both detectors of a site are silent", "dialog")
    console.find_element("dialog button").click()
    button = console.driver.find_element(By.XPATH, "//button[. = 'Acknowledge']")
    # The page measures 300 ms between the clicks, even if the host stalls between them.
    console.driver.execute_script(
        """let clickTimeMs = performance.now();
        addEventListener("click", () => (performance.now = () => clickTimeMs), true);
        addEventListener("click", () => {
          delete performance.now;
          clickTimeMs += 300;
        });"""
    )
    ActionChains(console.driver).click(button).pause(0.3).click().perform()
    console.wait_for_text(f"by {cluster.description['user']}")
    assert len(cluster.read_api("/actions")["items"]) == 1


def test_failover_to_another_host_name_keeps_the_session_and_the_page(cluster, console):
    # A console that loses its cookie reloads, which would cancel the navigation below.
    console.driver.get(f"{cluster.urls[0]}/icon.svg")
    console.driver.delete_all_cookies()
    console.driver.get(f"https://localhost:{cluster.urls[0].rsplit(':', 1)[1]}/#/health")
    console.log_in(cluster.description["user"], cluster.description["password"])
    console.wait_for_text("Version rollout")
    cluster.run_step("kill", "nodes=controller:0")
    console.retry_until(lambda: "localhost" not in console.driver.current_url)
    console.wait_for_text("unreachable")
    assert console.driver.current_url.endswith("/#/health")


def test_a_feeder_is_found_and_inhibited_by_name(cluster, console):
    grid = cluster.read_api("/grid")
    feeder = grid["feeders"][7]
    name = f"{grid['substations'][feeder['substation']]['name']}/{feeder['name']}"
    console.open_page("settings")
    console.fill("feeder", f"{name.upper()} {feeder['asset_key']}")
    console.wait_for_text(feeder["asset_key"])
    console.find_element("[name='inhibited_feeders.7']").click()
    console.click("Preview changes")
    console.wait_for_text(f"inhibited feeders, {name}", "dialog")
    console.confirm_dialog()
    console.wait_for_text(f"inhibited feeders, {name}")
    wait_until(lambda: cluster.read_api("/settings")["settings"]["inhibited_feeders"] == [7])


def test_a_shed_whose_answer_is_lost_is_one_command_also_after_a_second_login(cluster, console):
    console.open_page("operations")
    console.driver.execute_async_script(
        """const [credentials, resolve] = arguments;
        const send = window.fetch;
        let lostCount = 0;
        window.fetch = async (path, options) => {
          const response = await send(path, options);
          if (path.endsWith("/manual-sheds") && response.ok && lostCount++ === 0) {
            throw new TypeError("answer lost");
          }
          return response;
        };
        const headers = { "Content-Type": "application/json" };
        send("/api/v1/session", { method: "POST", headers, body: JSON.stringify(credentials) })
          .then(() => resolve());""",
        {name: cluster.description[name] for name in ("user", "password")},
    )
    console.fill("load_mw", 10)
    console.click("Shed load")
    console.click("Confirm")
    console.wait_for_text("answer lost", "dialog")
    console.click("Confirm")
    console.retry_until(lambda: not console.driver.find_elements(By.CSS_SELECTOR, "dialog"))
    assert len(cluster.read_api("/actions")["items"]) == 1


def test_failover_waits_until_the_dialog_of_a_sent_command_is_closed(cluster, console):
    console.open_page("operations")
    console.fill("load_mw", 10)
    console.click("Shed load")
    console.wait_for_text("Confirm", "dialog")
    console.driver.execute_script(
        """const send = window.fetch;
        window.fetch = (path, options) =>
          path.endsWith("/manual-sheds") ? new Promise(() => {}) : send(path, options);"""
    )
    console.click("Confirm")
    cluster.run_step("kill", "nodes=controller:0")
    console.wait_for_text("STALE DATA", "#stale")
    time.sleep(3)
    assert console.driver.current_url.startswith(cluster.urls[0])
    console.wait_for_text("has been sent", "dialog")
    console.click("Close")
    console.retry_until(lambda: not console.driver.current_url.startswith(cluster.urls[0]))


def test_operations_page_shows_unconfirmed_targets(cluster, console):
    console.open_page("operations")
    console.wait_for_text("No feeder is shed.")
    cluster.run_step("partition", "nodes=substations", "from=controllers", "one_way=true")
    cluster.run_step("trip", "select=largest")
    console.wait_for_text("at silent substations may be shed")
    assert "No feeder is shed." not in console.get_text()


def test_an_open_list_survives_a_refresh_and_a_failed_logout_is_shown(cluster, console):
    is_open = console.driver.execute_async_script(
        """const [resolve] = arguments;
        import("/dom.js").then(({ createElement, updateChildren }) => {
          const region = createElement("div", {}, createElement("details", {}, "before"));
          region.firstChild.open = true;
          updateChildren(region, [createElement("details", {}, "after")]);
          resolve(region.firstChild.open && region.textContent === "after");
        });"""
    )
    assert is_open
    cluster.run_step("kill", "nodes=controllers")
    console.click("Log out")
    console.wait_for_text("You are still logged in", "dialog")
