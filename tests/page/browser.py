"""A headless browser, with waits that tolerate the page's asynchronous updates."""

import os
import shutil
from contextlib import contextmanager
from pathlib import Path

from selenium import webdriver
from selenium.common.exceptions import (
    ElementClickInterceptedException,
    StaleElementReferenceException,
)
from selenium.webdriver import ActionChains, Keys
from selenium.webdriver.chrome.service import Service as ChromiumService
from selenium.webdriver.common.by import By
from selenium.webdriver.common.utils import is_connectable
from selenium.webdriver.firefox.service import Service as FirefoxService
from selenium.webdriver.support.ui import WebDriverWait

TIMEOUT_SECONDS = 60
GECKODRIVER = os.environ.get("NEROLI_GECKODRIVER")
IS_FIREFOX = GECKODRIVER is not None
# The browsers resolve this name to 127.0.0.1, but its HTTP origin is not a secure context.
LOOPBACK_HOST_NAME = "workstation.test"
CHROMIUM_FLAGS = [
    f"--host-resolver-rules=MAP {LOOPBACK_HOST_NAME} 127.0.0.1",
    "--no-proxy-server",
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


def create_loopback_service(service_class, driver_path, **options):
    """Reaches the driver by address: a root file system from debootstrap has no /etc/hosts."""

    class LoopbackService(service_class):
        @property
        def service_url(self):
            return f"http://127.0.0.1:{self.port}"

        def is_connectable(self):
            return is_connectable(self.port, "127.0.0.1")

    return LoopbackService(driver_path, **options)


def start_chromium(download_directory):
    options = webdriver.ChromeOptions()
    options.binary_location = shutil.which("chromium")
    options.accept_insecure_certs = True
    for flag in CHROMIUM_FLAGS:
        options.add_argument(flag)
    if os.geteuid() == 0:
        options.add_argument("--no-sandbox")  # Chromium's sandbox refuses to run as root.
    options.add_experimental_option("prefs", {"download.default_directory": download_directory})
    options.set_capability("goog:loggingPrefs", {"browser": "SEVERE"})
    service = create_loopback_service(ChromiumService, shutil.which("chromedriver"))
    return webdriver.Chrome(service=service, options=options)


def start_firefox(download_directory):
    options = webdriver.FirefoxOptions()
    options.binary_location = shutil.which("firefox-esr")
    for flag in ("--headless", "--width=1280", "--height=1000"):
        options.add_argument(flag)
    options.set_preference("browser.download.folderList", 2)  # Use browser.download.dir.
    options.set_preference("browser.download.dir", download_directory)
    options.set_preference("network.dns.localDomains", LOOPBACK_HOST_NAME)
    options.set_preference("network.proxy.type", 0)  # No proxy.
    service = create_loopback_service(FirefoxService, GECKODRIVER, log_path=os.devnull)
    return webdriver.Firefox(service=service, options=options)


class Browser:
    """Chromium, or Firefox if NEROLI_GECKODRIVER is the path of geckodriver."""

    def __init__(self, download_directory: Path, screenshot_directory: Path):
        self.driver = (start_firefox if IS_FIREFOX else start_chromium)(str(download_directory))
        self.download_directory = download_directory
        self.screenshot_directory = screenshot_directory
        screenshot_directory.mkdir(exist_ok=True)

    @contextmanager
    def open_tab(self, url):
        """Opens `url` in a new tab, with empty storage."""
        first_handle = self.driver.current_window_handle
        self.driver.switch_to.new_window("tab")
        self.driver.get(url)
        self.run_script("localStorage.clear()")
        self.driver.refresh()
        yield
        self.driver.close()
        self.driver.switch_to.window(first_handle)

    @contextmanager
    def open_other_tab(self, url):
        """Opens `url` in a new tab, which shares the local storage with the current one."""
        first_handle = self.driver.current_window_handle
        self.driver.switch_to.new_window("tab")
        try:
            self.driver.get(url)
            yield
        finally:
            self.driver.close()
            self.driver.switch_to.window(first_handle)

    def wait_until(self, get_value, description):
        """Returns the first true value of get_value()."""
        # A reply can replace an element, or move it below a sticky bar. Nothing was clicked then.
        transient_errors = [StaleElementReferenceException, ElementClickInterceptedException]
        wait = WebDriverWait(self.driver, TIMEOUT_SECONDS, 0.05, transient_errors)
        return wait.until(lambda _: get_value(), f"timeout waiting for {description}")

    def retry_if_stale(self, action, description):
        """Returns action(), repeating it if the page replaces or moves its element."""
        return self.wait_until(lambda: [action()], description)[0]

    def find_all(self, selector):
        return self.driver.find_elements(By.CSS_SELECTOR, selector)

    def find_visible(self, selector):
        def find_first():
            return next((found for found in self.find_all(selector) if found.is_displayed()), None)

        return self.wait_until(find_first, selector)

    def get_text(self, selector):
        """Returns the visible text of the matching elements."""
        return self.retry_if_stale(
            lambda: "\n".join(element.text for element in self.find_all(selector)), selector
        )

    def wait_for_text(self, selector, expected_text):
        self.wait_until(
            lambda: expected_text in self.get_text(selector), f"{expected_text!r} in {selector}"
        )

    def wait_for_value(self, get_value, expected_value):
        self.wait_until(lambda: get_value() == expected_value, repr(expected_value))

    def get_value(self, selector):
        return self.find_visible(selector).get_property("value")

    def run_script(self, script, *arguments):
        return self.driver.execute_script(script, *arguments)

    def click_element(self, selector):
        def find_and_click():
            element = self.find_visible(f"{selector}:not(:disabled, [aria-busy=true])")
            # Unlike WebDriver, scrollIntoView also clears the sticky bars.
            self.run_script("arguments[0].scrollIntoView({ block: 'nearest' })", element)
            element.click()

        self.retry_if_stale(find_and_click, selector)

    def select_option(self, selector, value):
        def find_option():
            options = self.find_all(f"{selector}:enabled option")
            return next((found for found in options if found.get_property("value") == value), None)

        self.wait_until(find_option, f"option {value!r} of {selector}").click()

    def type_text(self, selector, text):
        """Replaces the control's value with the keyboard."""
        self.find_visible(selector).send_keys(Keys.CONTROL, "a")
        self.find_visible(selector).send_keys(text)

    def press_keys(self, *keys):
        """Types into the focused element, at its caret."""
        ActionChains(self.driver).send_keys(*keys).perform()

    def drag_through(self, first_element, *other_elements):
        """Jumps from element to element, as a fast pointer does."""
        drag = ActionChains(self.driver, duration=0).click_and_hold(first_element)
        for element in other_elements:
            drag.move_to_element(element)
        drag.release().perform()

    def paste_text(self, selector, text):
        self.driver.execute_script(
            "arguments[0].value = arguments[1]; arguments[0].dispatchEvent(new Event('input'))",
            self.find_visible(selector),
            text,
        )

    def copy_text(self, text):
        self.run_script(
            "const source = document.createElement('textarea');"
            "Object.assign(source, { id: 'clipboard-source', value: arguments[0] });"
            "document.querySelector('header').append(source)",
            text,
        )
        self.find_visible("#clipboard-source").send_keys(Keys.CONTROL, "a", "c")
        self.run_script("document.getElementById('clipboard-source').remove()")

    def paste_over_text(self, selector, text):
        """Replaces the control's whole value from the clipboard, with the keyboard."""
        self.copy_text(text)
        self.find_visible(selector).send_keys(Keys.CONTROL, "a", "v")

    def select_range(self, selector, start, end):
        self.run_script(
            "arguments[0].focus(); arguments[0].setSelectionRange(arguments[1], arguments[2])",
            self.find_visible(selector),
            start,
            end,
        )

    def press_shortcut(self, key):
        actions = ActionChains(self.driver).key_down(Keys.CONTROL).send_keys(key)
        actions.key_up(Keys.CONTROL).perform()

    def dispatch_click(self, selector, click_count):
        """Sends a click of a series. Unlike real ones, its count does not depend on any delay."""
        self.run_script(
            """const options = { bubbles: true, cancelable: true, detail: arguments[1] };
            for (const type of ["pointerdown", "mousedown", "pointerup", "mouseup", "click"]) {
              arguments[0].dispatchEvent(
                type.startsWith("pointer")
                  ? new PointerEvent(type, { bubbles: true, pointerType: "mouse" })
                  : new MouseEvent(type, options),
              );
            }""",
            self.find_visible(selector),
            click_count,
        )

    def take_script_errors(self):
        """Returns and clears the console's errors, except HTTP failures. Firefox has no log."""
        if IS_FIREFOX:
            return []
        return [entry for entry in self.driver.get_log("browser") if entry["source"] != "network"]

    def save_screenshot(self, name):
        self.driver.save_screenshot(str(self.screenshot_directory / f"{name}.png"))
