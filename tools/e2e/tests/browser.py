"""Uses the console as a person would, for fleet/console.rs: browser.py SCENE ADDRESS NODE_PID.

With HAWSER_SCREENSHOTS set to a directory, it leaves a picture of each page there.
"""

import os
import signal
import sys
import time
from http.client import HTTPConnection
from pathlib import Path
from urllib.error import HTTPError
from urllib.parse import urlsplit
from urllib.request import Request, urlopen

from selenium import webdriver
from selenium.common.exceptions import StaleElementReferenceException
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.common.action_chains import ActionChains
from selenium.webdriver.common.by import By
from selenium.webdriver.support.wait import WebDriverWait

PATIENCE_SECONDS = 180
scene, address, node_pid = sys.argv[1:]
home, key = address.split("#key=")


def until(condition, what):
    waiting = WebDriverWait(browser, PATIENCE_SECONDS, 0.2, [StaleElementReferenceException])
    return waiting.until(lambda _: condition(), f"waiting for {what}")


def text():
    return browser.find_element(By.TAG_NAME, "body").text


def see(*words):
    until(lambda: all(word in text() for word in words), words)


def click(label, asks=False):
    path = f"//*[self::a or self::button][contains(., '{label}')]"
    until(lambda: browser.find_element(By.XPATH, path).click() or True, label)
    if asks:
        browser.switch_to.alert.accept()


def picture(name, after_seconds=0):
    if directory := os.environ.get("HAWSER_SCREENSHOTS"):
        time.sleep(after_seconds)
        browser.save_screenshot(f"{directory}/{name}.png")


def work():
    browser.get(address)
    see("singapore", "connected", "cut off", "leader")
    assert key not in browser.current_url
    heights = "return new Set([...document.querySelector('polyline').points].map(point => point.y)).size"
    until(lambda: browser.execute_script(heights) > 1, "the backlog to show in the plot")
    picture("fleet", after_seconds=12)

    click("Files")
    click("surveys/")
    see("onerror=document.title", "\\u{202e}", "latin-")
    picture("files")
    for name in ["onerror", "latin-"]:
        click(name)
        see("inside", "committed")
        click("surveys")
    assert "hacked" not in browser.title and not browser.find_elements(By.CSS_SELECTOR, "main img")

    browser.get(f"{home}#files/parts")
    see("bolt-100", "bolt-199")
    assert "bolt-200" not in text()
    click("Next page")
    see("bolt-200", "bolt-229")

    click("Conflicts")
    see("hulls/h-204/lines.3dm", "edit-edit", "skarv")
    picture("conflicts")
    click("Keep the copy", asks=True)
    see("None is open")

    browser.get(f"{home}#files/hulls/h-204")
    click("tanks.xlsx")
    see("current", "old")
    picture("history")
    click("Restore", asks=True)
    see("Restored hulls/h-204/tanks.xlsx")
    click("h-204")
    click("What has been deleted here")
    see("old.txt")
    click("Restore")
    see("Restored hulls/h-204/old.txt")
    problems = [line for line in browser.get_log("browser") if line["level"] == "SEVERE"]
    assert not problems, problems


def row(site):
    return [cell.text for cell in browser.find_elements(By.XPATH, f"//tr[starts-with(td, '{site}')]/td")]


def absent():
    browser.get(address)
    # The link's cell has its state on the first line, and then any reason.
    until(lambda: "".join(row("skarv")[1:2]).split("\n")[0] == "cut off" and row("skarv")[4].startswith("up to "), "the unsent entries")
    assert until(lambda: row("skarv"), "the site")[3] == "unknown"
    assert "Nothing to do" not in text()
    picture("absent")


def cut_off():
    browser.get(address)
    see("cut off", "Cannot tell", "Unknown")
    assert "Nothing to do" not in text()
    picture("cut-off")


def paused():
    browser.get(address)
    see("connected")
    os.kill(int(node_pid), signal.SIGSTOP)
    try:
        see("does not answer. It last did at")
        assert "connected" not in text()
        picture("paused")
    finally:
        os.kill(int(node_pid), signal.SIGCONT)
    see("connected")
    assert "does not answer" not in text()


def reload():
    browser.get(address)
    see("leader")
    browser.get(f"{home}#history")
    click("Restore")
    until(lambda: status_of("api/files/parts", {"Authorization": f"Bearer {key}"}) == 200, "the restore to begin")
    browser.refresh()
    picture("restoring", after_seconds=0.5)
    see("Restored parts (10,001 items)")
    picture("restored")


def double_click():
    """The second click comes once the next item has taken the first one's place, however long that takes."""
    browser.get(address)
    see("leader")
    for page, label in [("conflicts", "Keep both"), ("history/gone", "Restore")]:
        browser.get(f"{home}#{page}")
        path = f"//button[. = '{label}' and not(@disabled)]"
        buttons = until(lambda path=path: browser.find_elements(By.XPATH, path), label)
        browser.execute_script(CLICK_THE_NEXT, label)
        ActionChains(browser).double_click(buttons[0]).perform()
        until(lambda: browser.execute_script("return window.hasClicked"), "the second click")
        left = until(lambda path=path: browser.find_elements(By.XPATH, path), "the buttons to work again")
        assert len(left) == len(buttons) - 1


CLICK_THE_NEXT = """
const buttons = () => [...document.querySelectorAll("button")].filter((button) => button.textContent === arguments[0]);
const before = buttons().length;
window.hasClicked = false;
new MutationObserver((_, observer) => {
  if (buttons().length !== before - 1) return;
  observer.disconnect();
  buttons()[0].click();
  window.hasClicked = true;
}).observe(document.querySelector("main"), { childList: true });
"""


def press(label, asks=False):
    path = f"//button[. = '{label}' and not(@disabled)]"
    until(lambda: browser.execute_script(PRESS, path, asks), label)


# In one step, since a button may be redrawn or begin to rest at any moment.
PRESS = """
const button = document.evaluate(arguments[0], document, null, XPathResult.FIRST_ORDERED_NODE_TYPE).singleNodeValue;
let hasAsked = false;
window.confirm = () => (hasAsked = true);
button?.scrollIntoView();
button?.click();
if (button && hasAsked !== arguments[1]) throw new Error("it should ask first, or should not");
return Boolean(button);
"""


def field(label):
    return until(lambda: browser.find_elements(By.CSS_SELECTOR, f"input[aria-label^='{label}']"), label)[0]


def fill(label, value, submit=True):
    script = "arguments[0].value = arguments[1]; arguments[2] && arguments[0].form.requestSubmit(); return true"
    until(lambda: browser.execute_script(script, field(label), value, submit), label)


def crowd():
    browser.get(address)
    until(lambda: row("terne")[6:7] == ["2 of 3"] and row("skarv")[6:7] == ["1 of 1"], "the sites' own word")
    assert until(lambda: browser.find_element(By.CSS_SELECTOR, ".sites td").text, "the worst") == "terne"
    assert until(lambda: row("terne"), "the site")[7].endswith("%")
    browser.execute_script("(window.link = document.querySelector('main a')).focus()")
    until(lambda: browser.execute_script("return !link.isConnected"), "a redraw")
    assert browser.execute_script("return document.activeElement.href === link.href")

    browser.get(f"{home}#files/parts")
    fill("Go to names", "bolt-150")
    until(lambda: "bolt-149" not in text() and "bolt-101" not in text() and "bolt-150" in text(), "the name that was typed")

    click("Conflicts")
    see("1 to 100 of 130")
    click("Next page")
    see("101 to 130 of 130")
    fill("Search", "BOLT-22 Skarv")
    see("Select all 10", "root at bergen", "root at skarv", "7 B", "8 B")
    picture("search")
    browser.execute_cdp_cmd("Browser.setDownloadBehavior", {"behavior": "allow", "downloadPath": str(Path.home() / "saved")})
    for side in ["original", "copy"]:
        press(f"Download the {side}")
    saved = Path.home() / "saved"
    whole = until(lambda: len(files := [*saved.glob("bolt-22?"), *saved.glob("*)")]) == 2 and files, "the downloads")
    assert [file.read_text() for file in whole] == ["ashore\n", "onboard\n"]
    press("Select all 10")
    see("10 selected")
    press("Keep the copy", asks=True)
    see("Settled 10.", "None matches")

    browser.get(f"{home}#history/plans")
    fill("Time", (Path.home() / "before").read_text().strip(), submit=False)
    press("Show what would change")
    see("1 to bring back, 1 to change, 0 to remove")
    picture("going-back")
    press("Go back", asks=True)
    until(lambda: "Restored plans (2 items)" in browser.find_element(By.ID, "notice").text, "the outcome")
    assert browser.execute_script("const box = notice.getBoundingClientRect(); return box.top >= 0 && box.bottom <= innerHeight")


def mounted(path):
    return Path.home() / "mnt/bergen-1" / path


def offered():
    return browser.execute_script("return [...document.querySelectorAll('.conflict button')].map((it) => it.textContent)")


def changed():
    browser.get(address)
    click("Conflicts")
    see("deck", "hull", "keel", "mast")
    for side in [mounted("hull"), next(mounted("").glob("deck (*")), mounted("keel")]:
        side.write_text("new work\n")
    until(lambda: offered().count("I have looked") == 3, "the page to say what has changed")
    assert offered().count("Keep the copy") == 1 and "Do it after all" not in offered()
    press("Select all 4")
    see("1 selected", "not selected: deck; hull; keel")
    press("Keep the copy", asks=True)
    see("Settled 1.")
    until(lambda: "Keep the copy" not in offered(), "the settled one to go")
    press("I have looked")
    until(lambda: "Keep the original" in offered(), "the choices")

    # A save that comes between the click and the node.
    browser.execute_script(HOLD_CHANGES)
    press("Keep the original", asks=True)
    next(mounted("").glob("deck (*")).write_text("newer work\n")
    browser.execute_script("letGo()")
    see("deck: it has been settled, or has changed")


HOLD_CHANGES = """
const [send, held] = [fetch, new Promise((resolve) => (window.letGo = resolve))];
window.fetch = async (address, request) => (request.body && (await held), send(address, request));
"""


def restore_row(name):
    path = f"//tr[starts-with(td, '{name}')]//button[not(@disabled)]"
    until(lambda: browser.execute_script(PRESS, path, False), name)
    see(f"Restored {name}")


def deleted():
    browser.get(address)
    see("leader")
    browser.get(f"{home}#history")
    for name in ["latin-", "remade", "alive"]:
        restore_row(name)

    browser.get(f"{home}#files?from=a")
    until(lambda: field("Go to names").send_keys("half") or True, "the box")
    mounted("newcomer").write_text("")
    see("newcomer")
    assert browser.execute_script("return [document.activeElement.value, document.activeElement.selectionStart]") == ["half", 4]
    badge = "//tr[td = 'hull']//a[. = 'conflict']"
    until(lambda: browser.execute_script(PRESS, badge, False), "the badge")
    see("Conflicts at hull", "Keep the copy")
    assert "hull-2" not in text()


def backlog():
    browser.get(address)
    until(lambda: "MB" in "".join(row("skarv")[4:5]), "what the vessel waits for")
    assert "Nothing to do" not in text()
    (Path.home() / "mnt/skarv-1/surveys/line").write_bytes(os.urandom(40_000_000))
    browser.get(f"{home}#files/surveys")
    see("1 incoming within")
    assert "Nothing is here" not in text()


def break_off():
    """It asks without the browser, whose delays could let the restore finish."""
    request = HTTPConnection(urlsplit(home).netloc)
    request.request("POST", "/api/restore/parts", "{}", {"Authorization": f"Bearer {key}", "Content-Type": "application/json"})
    WebDriverWait(browser, PATIENCE_SECONDS, 0.002).until(lambda _: mounted("parts").exists(), "waiting for the restore to begin")
    os.kill(int(node_pid), signal.SIGSTOP)


def broken_off():
    browser.get(address)
    see("Time to catch up")
    browser.get(f"{home}#history")
    if len(os.listdir(mounted("parts"))) < 5000:
        see("parts: not finished when the node stopped")
    restore_row("parts")


def status_of(path, headers={}, body=None):
    try:
        return urlopen(Request(home + path, body, headers)).status
    except HTTPError as error:
        assert "Access-Control-Allow-Origin" not in error.headers and b"secret" not in error.read()
        return error.code


def stranger():
    for path, body in [("status", None), ("samples", None), ("conflicts", None), ("files/", None),
                       ("history/secret", None), ("jobs", None), ("sites", None), ("conflicts/0/copy", None), ("go-back/", b"{}"),
                       ("resolve", b"{}"), ("restore/secret", b"{}")]:
        for headers in [{}, {"Authorization": "Bearer "}, {"Authorization": f"Bearer {key[::-1]}"}, {"Cookie": f"key={key}"}]:
            assert status_of(f"api/{path}?key={key}", headers, body) == 401, (path, headers)
    signed = {"Authorization": f"Bearer {key}"}
    assert [status_of(f"api/files/{path}", signed) for path in ["", "%2e%2e", "a%2Fb", "missing"]] == [200, 400, 400, 409]
    misspelt = b'{"at": 0, "user": "nobody"}'
    assert status_of("api/go-back/", {**signed, "Content-Type": "application/json"}, misspelt) == 422
    assert (status_of("health"), status_of("metrics")) == (200, 200)

    browser.get(f"{home}#files")
    see("Sign in")
    for attempt, outcome in [("guess", "not this node's credential"), (address, "secret")]:
        assert "secret" not in text()
        browser.find_element(By.TAG_NAME, "input").send_keys(attempt, "\n")
        see(outcome)
    assert not browser.get_cookies()


options = webdriver.ChromeOptions()
for flag in ["headless=new", "no-sandbox", "disable-gpu", "disable-background-networking", "window-size=1240,1080"]:
    options.add_argument(f"--{flag}")
with webdriver.Chrome(options=options, service=Service("/usr/bin/chromedriver")) as browser:
    try:
        scenes = [work, absent, cut_off, paused, reload, double_click, stranger, crowd, changed, deleted, backlog, break_off, broken_off]
        {it.__name__: it for it in scenes}[scene]()
    except Exception:
        print(text(), browser.get_log("browser"), file=sys.stderr)
        raise
