"""Uses the console as a person would, for fleet/console.rs: browser.py SCENE ADDRESS.

With HAWSER_SCREENSHOTS set to a directory, it leaves a picture of each page there.
"""

import os
import sys
import time
from urllib.error import HTTPError
from urllib.request import Request, urlopen

from selenium import webdriver
from selenium.common.exceptions import StaleElementReferenceException
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.common.by import By
from selenium.webdriver.support.wait import WebDriverWait

PATIENCE_SECONDS = 180
scene, address = sys.argv[1:]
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


def status_of(path, headers={}, body=None):
    try:
        return urlopen(Request(home + path, body, headers)).status
    except HTTPError as error:
        assert "Access-Control-Allow-Origin" not in error.headers and b"secret" not in error.read()
        return error.code


def stranger():
    for path, body in [("status", None), ("samples", None), ("conflicts", None), ("files/", None),
                       ("history/secret", None), ("resolve", b"{}"), ("restore/secret", b"{}")]:
        for headers in [{}, {"Authorization": "Bearer "}, {"Authorization": f"Bearer {key[::-1]}"}, {"Cookie": f"key={key}"}]:
            assert status_of(f"api/{path}?key={key}", headers, body) == 401, (path, headers)
    signed = {"Authorization": f"Bearer {key}"}
    assert [status_of(f"api/files/{path}", signed) for path in ["", "%2e%2e", "a%2Fb", "missing"]] == [200, 400, 400, 409]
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
        {"work": work, "stranger": stranger}[scene]()
    except Exception:
        print(text(), browser.get_log("browser"), file=sys.stderr)
        raise
