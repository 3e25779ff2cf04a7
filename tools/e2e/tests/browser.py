"""Uses the console as a person would, for fleet/console.rs: browser.py SCENE ADDRESS NODE_PID.

With HAWSER_SCREENSHOTS set to a directory, it leaves a picture of each page there.
"""

import os
import signal
import sys
import time
from datetime import datetime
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
# Only a browser is sure to know the names under localhost.
port = f"127.0.0.1:{urlsplit(home).port}"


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
    request = HTTPConnection(port)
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
    see("The history has no deleted name here")


def visit(page):
    browser.get(address)
    see("Time to catch up")
    browser.get(f"{home}#{page}")


def run(script, *arguments):
    return browser.execute_script(script, *arguments)


def texts(selector):
    return run("return [...document.querySelectorAll(arguments[0])].map((it) => it.textContent)", selector)


def undrawn():
    visit("conflicts")
    see("1 to 100 of 230")
    run("scrollTo(0, document.body.scrollHeight); [...document.querySelectorAll('.pages a')].pop().click()")
    see("101 to 200 of 230")
    assert run("return scrollY") == 0
    click("Previous page")
    see("1 to 100 of 230")

    for name in ["bolt-320", "bolt-104"]:
        mounted(f"parts/{name}").write_text("new work\n")
    see("I have looked")
    press("Select all 230")
    see("228 selected", "not selected: parts/bolt-104; parts/bolt-320")
    press("Keep the copy", asks=True)
    see("Settled 228.")

    browser.refresh()
    until(lambda: offered().count("Keep the copy") == 2, "the two that are left")
    run(HOLD_QUESTIONS)
    mounted("parts").rename(mounted("spares"))
    mounted("spares/bolt-104").write_text("newer work\n")
    run("letGo()")
    until(lambda: texts(".conflict h2") == ["spares/bolt-104", "spares/bolt-320"], "the new paths")
    assert "Keep the copy" not in offered()
    press("Select all 2")
    see("not selected: spares/bolt-104")


HOLD_QUESTIONS = HOLD_CHANGES.replace("request.body && ", "")


def press_in(path, label, asks=False):
    button = f"//section[h2 = '{path}']//button[. = '{label}' and not(@disabled)]"
    until(lambda: run(PRESS, button, asks), f"{label} for {path}")


def tick(*paths):
    for path in paths:
        until(lambda path=path: run(PRESS, f"//section[h2 = '{path}']//input", False), path)


def kinds():
    visit("conflicts")
    see("attribute-attribute", "move-replace", "move-move", "user 7001 at skarv")
    assert sorted(texts(".conflict .value")) == ["aboard", "ashore"]
    copy = next(mounted("plans").glob("deck (*")).name
    for words, found in [(copy, "plans/deck"), ("plans\\mast", "plans/mast"), ("user 7001", "plans/deck"), ("/plans/mast", "plans/mast")]:
        fill("Search", words)
        until(lambda found=found: texts(".conflict h2") == [found], words)
    fill("Search", "")
    see("Select all 5")

    tick("plans/mast", "note")
    see("2 selected")
    assert texts(".tools button") == ["Keep the original", "Keep the copy", "Keep both", "Leave it as it is", "Select none"]
    picture("kinds")
    press_in("plans/mast", "Keep both")
    see("1 selected")
    assert texts(".tools button") == ["Leave it as it is", "Select none"]
    tick("plans/deck")
    see("2 selected")
    press("Keep the copy", asks=True)
    see("Settled 1.", "1 selected")
    assert "left out" not in text()
    press_in("note", "Leave it as it is")
    see("Select all 2")

    assert "Download the original" in offered()
    press_in("hull", "Do it after all", asks=True)
    press_in("filed", "Do it after all", asks=True)
    see("None is open")


def filtered():
    visit("history/plans")
    fill("Time", (Path.home() / "before").read_text().strip(), submit=False)
    press("Show what would change")
    see("0 to bring back, 2 to change")
    # As a browser fills in a field, with no key pressed.
    fill("Only this user", "7001", submit=False)
    press("Go back", asks=True)
    see("so nothing was done", "0 to bring back, 1 to change")
    assert mounted("plans/b").read_text() == "second\n"
    field("Only this site").send_keys("bergen")
    until(lambda: "Go back" not in texts("button"), "the preview to go")
    press("Show what would change")
    see("7001's changes at bergen")
    press("Go back", asks=True)
    see("Restored plans")

    browser.get(f"{home}#history/plans/b")
    see("current")
    field("Time").send_keys("03")
    mounted("plans/b").write_text("a third, longer one\n")
    see("20 B")
    ActionChains(browser).send_keys("04002020101112A").perform()
    assert field("Time").get_property("value") == "2020-03-04T10:11:12"
    until(lambda: texts("td .badge")[:2] == ["current", "committed"], "its state")


def overtaken():
    def save_before_the_node_hears(label, words):
        press(label, asks=True)
        until(lambda: browser.execute_script("return Boolean(window.letGo)"), "the request")
        mounted("plans/a").write_text(words)
        browser.execute_script("notice.textContent = ''; letGo(); letGo = null")
        until(lambda: "it has changed since you looked" in browser.find_element(By.ID, "notice").text, "the refusal")
        assert mounted("plans/a").read_text() == words

    visit("history/plans")
    fill("Time", (Path.home() / "before").read_text().strip(), submit=False)
    press("Show what would change")
    see("0 to bring back, 1 to change")
    mounted("plans/a").write_text("after the preview\n")
    press("Go back", asks=True)
    see("plans has changed since you looked")
    assert mounted("plans/a").read_text() == "after the preview\n"
    browser.execute_script(HOLD_RESTORES)
    save_before_the_node_hears("Go back", "during the dialog\n")

    browser.get(f"{home}#history/plans/a")
    see("18 B")
    until(lambda: texts("td .badge")[:2] == ["current", "committed"], "its state")
    save_before_the_node_hears("Restore", "during another dialog\n")


HOLD_RESTORES = """
const send = fetch;
window.fetch = async (address, request) => {
  if (/"confirmed"|"version"/.test(request.body)) await new Promise((resolve) => (window.letGo = resolve));
  return send(address, request);
};
"""


def refused():
    visit("history/hull")
    until(lambda: texts("td .badge")[:2] == ["current", "tentative"], "its state")
    with mounted("hull").open("a"):
        press("Restore", asks=True)
        see("Lately done", "somebody at this site is writing to it")


def after_refusal():
    visit("history/hull")
    see("current")
    assert "Lately done" not in text()


def last_contact():
    browser.get(address)
    shown = until(lambda: (cells := row("skarv"))[1:2] == ["cut off"] and cells[2], "the vessel's row")
    still_connected = datetime.fromisoformat((Path.home() / "still-connected").read_text().strip())
    assert datetime.strptime(shown.rsplit(" ", 1)[0], "%Y-%m-%d %H:%M:%S") >= still_connected, shown


def others_backlog():
    browser.get(address)
    script = "return [document.querySelector('.sites')?.textContent, ...[...document.querySelectorAll('.figure')].map((it) => it.textContent)]"
    page = until(lambda: (page := run(script))[2:3] == ["0 B"] and " MB" in page[0] and page, "what the vessel waits for")
    assert page[1] not in ["Nothing to do", "None known"], page


def no_majority():
    browser.get(address)
    see("These figures are from")
    run(WATCH_SILENCES)
    until(lambda: run("return statuses") >= 3, "two whole refreshes")
    assert all(seconds > 7.5 for seconds in run("return silences")), run("return silences")


# For each time that the page says so, how long the node had really been silent.
WATCH_SILENCES = """
let answeredAt = -Infinity;
const send = fetch;
Object.assign(window, { statuses: 0, silences: [] });
window.fetch = async (address, request) => {
  const response = await send(address, request);
  answeredAt = performance.now();
  statuses += address === "api/status";
  return response;
};
new MutationObserver(() => {
  if (notice.textContent.includes("does not answer")) silences.push(Math.min(performance.now() - answeredAt, 1e6) / 1000);
}).observe(notice, { childList: true });
"""


def namesakes():
    def listed():
        return texts("td .directory")

    visit("history")
    until(lambda: listed() == ["drawings/", "surveys/"], "both directories")
    restore_row("drawings")
    see("Under another name: drawings (from bergen")
    restore_row("surveys")
    see("The history has no deleted name here")
    # That is the new directory's history.
    mounted("surveys/a").unlink()
    mounted("later").write_text("")
    mounted("later").unlink()
    see("later")
    assert not listed()


def foreign_key():
    browser.get(home)
    for attempt in ["ключ", "k" * 100_000]:
        run("arguments[0].value = arguments[1]; arguments[0].form.requestSubmit()", field("Credential"), attempt)
        browser.refresh()
        see("not this node's credential", "Sign in")
    field("Credential").send_keys(key, "\n")
    see("Time to catch up")


def legible():
    visit("files")
    see("chart", "1 MB")
    browser.get(f"{home}#fleet")
    see("Nothing to do")
    for width in [320, 360, 375, 390, 412]:
        metrics = {"width": width, "height": 800, "deviceScaleFactor": 1, "mobile": True}
        browser.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", metrics)
        assert run("return [...document.querySelectorAll('.figure')].every((it) => it.scrollWidth <= it.clientWidth)"), width
    picture("phone")
    for scheme in ["light", "dark"]:
        browser.execute_cdp_cmd("Emulation.setEmulatedMedia", {"features": [{"name": "prefers-color-scheme", "value": scheme}]})
        pairs = run(LEGEND_COLOURS)
        assert len(pairs) == 4
        for pair in pairs:
            darker, lighter = sorted(map(luminance, pair))
            assert (lighter + 0.05) / (darker + 0.05) >= 4.5, (scheme, pair)


LEGEND_COLOURS = """
const parts = (colour) => colour.match(/[0-9]+/g).map((part) => part / 255);
return [...document.querySelectorAll(".key")].map((it) => [getComputedStyle(it).color, getComputedStyle(it.closest("section")).backgroundColor].map(parts));
"""


def luminance(colour):
    """As WCAG 2 defines it."""
    red, green, blue = (part / 12.92 if part <= 0.04045 else ((part + 0.055) / 1.055) ** 2.4 for part in colour)
    return 0.2126 * red + 0.7152 * green + 0.0722 * blue


def status_of(path, headers={}, body=None):
    try:
        return urlopen(Request(f"http://{port}/{path}", body, headers)).status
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
        scenes += [undrawn, kinds, filtered, refused, after_refusal, last_contact, others_backlog, no_majority, namesakes, foreign_key, legible]
        scenes += [overtaken]
        {it.__name__: it for it in scenes}[scene]()
    except Exception:
        print(text(), browser.get_log("browser"), file=sys.stderr)
        raise
