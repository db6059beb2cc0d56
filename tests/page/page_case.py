"""The base of the tests that drive the page of a real cluster."""

import tempfile
import tomllib
from pathlib import Path

from browser import Browser
from selenium.webdriver import Keys
from support import BINARY, REPOSITORY, CommandTest

LOTS = REPOSITORY / "examples" / "lots.txt"


class PageTest(CommandTest):
    node_count = 1
    url_scheme = "http"

    @classmethod
    def setUpClass(cls):
        download_directory = Path(cls.enterClassContext(tempfile.TemporaryDirectory()))
        cls.browser = Browser(download_directory, BINARY.parent / "screenshots")
        cls.addClassCleanup(cls.browser.driver.quit)

    def setUp(self):
        super().setUp()
        self.config_path = self.start_cluster("cluster", self.node_count)
        nodes = tomllib.loads(self.config_path.read_text())["nodes"]
        self.urls = [f"{self.url_scheme}://{node['http_address']}" for node in nodes]
        self.token = self.config_path.with_name("token").read_text().strip()
        self.enterContext(self.browser.open_tab(self.urls[0]))
        self.enter_token(self.token)

    def tearDown(self):
        self.assertEqual(self.browser.take_script_errors(), [])

    def enter_token(self, token):
        self.browser.find_visible("#token").send_keys(token, Keys.ENTER)

    def remember_token(self, token):
        self.browser.click_element("#remember-token")
        self.enter_token(token)

    def run_api_script(self, body, *arguments):
        """Runs the body of an async function. In Firefox, it imports its own copies of modules."""
        script = f"""return (async () => {{
            const session = await import(`${{origin}}/common/session.js`);
            if (session.getToken() === null) session.beginSession("{self.token}", false);
            {body} }})()"""
        return self.browser.run_script(script, *arguments)

    def solve_design(self, expected_state="complete"):
        self.browser.click_element("#submit-puzzle")
        self.browser.wait_for_text("#job-state", expected_state)

    def submit_text(self, text, expected_state="complete"):
        self.browser.paste_text("#puzzle-text", text)
        self.solve_design(expected_state)

    def open_file(self, path):
        self.browser.find_visible("#open-file")
        self.browser.find_all("#puzzle-file")[0].send_keys(str(path))

    def open_editor(self):
        self.browser.click_element("nav [href='#/']")

    def get_figures(self, selector="#job-figures"):
        lines = self.browser.get_text(f"{selector} :is(dt, dd)").splitlines()
        return dict(zip(lines[::2], lines[1::2], strict=True))

    def get_piece_offset(self, label, board="#replay-board"):
        [piece] = self.browser.find_all(f"{board} [data-label='{label}']")
        script = "const { e, f } = new DOMMatrix(arguments[0].style.transform); return [e, f]"
        return self.browser.run_script(script, piece)

    def start_drawing(self, row_count, column_count):
        self.browser.click_element("#input-mode label:last-child")
        self.browser.type_text("#row-count", row_count)
        self.browser.type_text("#column-count", column_count)

    def find_cell(self, grid, row, column):
        return self.browser.find_visible(f"#{grid}-grid [data-row='{row}'][data-column='{column}']")

    def get_grid(self, grid="start"):
        """Returns the drawn rows, separated by "/"."""
        return self.browser.run_script(
            "const getRow = (row) => [...row.children].map((cell) => cell.textContent || '.');"
            "return [...arguments[0].children].map((row) => getRow(row).join('')).join('/')",
            self.browser.find_visible(f"#{grid}-grid"),
        )

    def download_file(self, button, expected_name):
        self.browser.click_element(button)
        path = self.browser.download_directory / expected_name
        return self.browser.wait_until(lambda: path.exists() and path.read_text(), expected_name)

    def list_jobs(self):
        return self.run_json("jobs", "--config", self.config_path, "--limit", 0)

    def submit_files(self, *arguments):
        """Returns the words of the output: for one puzzle, only its job's ID."""
        return self.run_neroli("submit", *arguments, "--config", self.config_path).stdout.split()

    def open_job(self, job_id, expected_state="complete"):
        self.browser.run_script("location.hash = arguments[0]", f"#/jobs/{job_id}")
        self.browser.find_visible(f"#job-link[href$='{job_id}']")
        self.browser.wait_for_text("#job-state", expected_state)

    def rewrite_replies(self, url_pattern, text_pattern, replacement, status=200):
        """Until the next call or reload, edits the replies whose URL matches `url_pattern`."""
        self.browser.run_script(
            """const [urlPattern, textPattern, replacement, status] = arguments;
            window.originalFetch ??= window.fetch;
            window.fetch = async (url, options) => {
              const response = await window.originalFetch(url, options);
              if (!url.match(urlPattern)) return response;
              const text = (await response.text()).replace(RegExp(textPattern, "s"), replacement);
              return new Response(text, { status });
            };""",
            url_pattern,
            text_pattern,
            replacement,
            status,
        )
