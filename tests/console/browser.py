"""Drives the console in headless Chromium."""

import os
import shutil

from cluster_support import wait_until
from selenium import webdriver
from selenium.common.exceptions import StaleElementReferenceException, WebDriverException
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.common.by import By

CHROMIUM_ARGUMENTS = [
    "--headless",
    "--disable-gpu",
    "--disable-quic",
    "--no-first-run",
    "--no-proxy-server",
    "--disable-background-networking",
    "--disable-component-update",
    "--disable-sync",
    "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.*, EXCLUDE localhost",
    "--window-size=1600,1050",
]


class Console:
    def __init__(self):
        options = webdriver.ChromeOptions()
        options.binary_location = shutil.which("chromium")
        # Each run has a certificate authority of its own.
        options.accept_insecure_certs = True
        options.set_capability("goog:loggingPrefs", {"browser": "SEVERE"})
        for argument in CHROMIUM_ARGUMENTS + (["--no-sandbox"] if os.geteuid() == 0 else []):
            options.add_argument(argument)
        self.driver = webdriver.Chrome(
            service=Service(shutil.which("chromedriver")), options=options
        )

    def retry_until(self, condition):
        """A page can be redrawn, or replaced by a failover, between any two commands."""

        def try_condition():
            try:
                return condition()
            except WebDriverException:
                return None

        return wait_until(try_condition, timeout_s=60)

    def find_element(self, selector):
        return self.retry_until(lambda: self.driver.find_element(By.CSS_SELECTOR, selector))

    def get_text(self, selector="main"):
        """Raises NoSuchElementException if nothing matches the selector."""

        def read_text():
            try:
                return [self.driver.find_element(By.CSS_SELECTOR, selector).text]
            except StaleElementReferenceException:
                # The page was redrawn between the two commands.
                return None

        return wait_until(read_text, timeout_s=60)[0]

    def wait_for_text(self, text, selector="main"):
        self.retry_until(lambda: text in self.get_text(selector))

    def click(self, label, ancestor_xpath=""):
        path = f"{ancestor_xpath}//*[self::a or self::button][normalize-space() = '{label}']"
        self.retry_until(lambda: self.driver.find_element(By.XPATH, path).click() is None)

    def fill(self, name, value):
        field = self.find_element(f"[name='{name}']")
        field.clear()
        field.send_keys(str(value))

    def log_in(self, user, password):
        self.fill("user", user)
        self.fill("password", password)
        self.click("Log in")

    def open_page(self, path):
        """Returns the milliseconds from the navigation until the page's data is drawn."""
        self.find_element("main[aria-busy='false']")
        return self.driver.execute_async_script(
            """const [path, resolve] = arguments;
            const start = performance.now();
            const poll = () => document.querySelector("main[aria-busy='false']")
              ? requestAnimationFrame(() => setTimeout(() => resolve(performance.now() - start)))
              : setTimeout(poll, 2);
            addEventListener("hashchange", poll, {once: true});
            location.hash === `#/${path}` ? poll() : (location.hash = `#/${path}`);""",
            path,
        )

    def confirm_dialog(self, comment=""):
        self.fill("comment", comment)
        self.click("Confirm")
        self.retry_until(lambda: not self.driver.find_elements(By.CSS_SELECTOR, "dialog"))

    def count_elements(self, selector):
        return len(self.driver.find_elements(By.CSS_SELECTOR, selector))

    def list_plot_labels(self):
        """The lines that the plot library has drawn."""
        return self.driver.execute_script(
            "return Object.values(Chart.instances).flatMap((chart) =>"
            " chart.data.datasets.map((line) => line.label));"
        )

    def list_script_errors(self):
        return [
            entry["message"]
            for entry in self.driver.get_log("browser")
            if entry["source"] != "network"
        ]
