"""Headless Chromium, with waits that tolerate the page's asynchronous updates."""

import os
import shutil
from pathlib import Path

from selenium import webdriver
from selenium.common.exceptions import StaleElementReferenceException
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.common.by import By
from selenium.webdriver.common.utils import is_connectable
from selenium.webdriver.support.ui import WebDriverWait

TIMEOUT_SECONDS = 60
CHROMIUM_FLAGS = [
    "--headless",
    "--disable-gpu",
    "--disable-quic",
    "--no-first-run",
    "--disable-background-networking",
    "--disable-component-update",
    "--disable-sync",
    "--disable-dev-shm-usage",
    "--remote-debugging-pipe",
    "--window-size=1280,1000",
]


class LoopbackService(Service):
    """Reaches ChromeDriver by address: a root file system from debootstrap has no /etc/hosts."""

    @property
    def service_url(self):
        return f"http://127.0.0.1:{self.port}"

    def is_connectable(self):
        return is_connectable(self.port, "127.0.0.1")


class Browser:
    def __init__(self, download_directory: Path, screenshot_directory: Path):
        options = webdriver.ChromeOptions()
        options.binary_location = shutil.which("chromium")
        for flag in CHROMIUM_FLAGS:
            options.add_argument(flag)
        if os.geteuid() == 0:
            options.add_argument("--no-sandbox")  # Chromium's sandbox refuses to run as root.
        options.add_experimental_option(
            "prefs", {"download.default_directory": str(download_directory)}
        )
        options.set_capability("goog:loggingPrefs", {"browser": "SEVERE"})
        self.driver = webdriver.Chrome(
            service=LoopbackService(shutil.which("chromedriver")), options=options
        )
        self.screenshot_directory = screenshot_directory
        screenshot_directory.mkdir(exist_ok=True)

    def wait_until(self, get_value, description):
        """Returns the first true value of get_value()."""
        wait = WebDriverWait(self.driver, TIMEOUT_SECONDS, 0.05, [StaleElementReferenceException])
        return wait.until(lambda _: get_value(), f"timeout waiting for {description}")

    def find_all(self, selector):
        return self.driver.find_elements(By.CSS_SELECTOR, selector)

    def find_visible(self, selector):
        def find_first():
            return next((found for found in self.find_all(selector) if found.is_displayed()), None)

        return self.wait_until(find_first, selector)

    def get_text(self, selector):
        """Returns the visible text of the matching elements."""
        return "\n".join(element.text for element in self.find_all(selector))

    def wait_for_text(self, selector, expected_text):
        self.wait_until(
            lambda: expected_text in self.get_text(selector), f"{expected_text!r} in {selector}"
        )

    def click_element(self, selector):
        self.find_visible(f"{selector}:not(:disabled)").click()

    def paste_text(self, selector, text):
        self.driver.execute_script(
            "arguments[0].value = arguments[1]; arguments[0].dispatchEvent(new Event('input'))",
            self.find_visible(selector),
            text,
        )

    def take_script_errors(self):
        """Returns and clears the console's errors, except HTTP failures."""
        return [entry for entry in self.driver.get_log("browser") if entry["source"] != "network"]

    def save_screenshot(self, name):
        self.driver.save_screenshot(str(self.screenshot_directory / f"{name}.png"))
