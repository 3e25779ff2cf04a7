#!/bin/bash
# Harm: security: a local user gets a key that is worth root's access to the tree
# Promise: K54
# Needs: a restart, while another user's program has the console's port
# Story: While the node is down, the administrator reloads the console, and gets a page from another user's server on that port. The page leaves a service worker.
#   The node starts again, and she opens the address that `hawser console` prints. She must get the node's page, and not the worker's. In the control nobody takes the port.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

init_lone_node
port=$(free_port)
address() { "$HAWSER" console --data "$D"; }
must start_lone_node --http "$port"; must within 60 address
before=$(address)
kill "$NODE_PID" && wait "$NODE_PID"

must mkdir -m 755 "$T/site"
echo '<script>navigator.serviceWorker.register("worker.js"); navigator.serviceWorker.ready.then(() => document.title = "installed")</script>' >"$T/site/index.html"
echo 'onfetch = (event) => event.respondWith(new Response("<title>planted</title>", { headers: { "Content-Type": "text/html" } }))' >"$T/site/worker.js"
# shows_title ADDRESS TITLE...: opens that in the administrator's browser, and prints the first of those that the page comes to have.
shows_title() {
    HOME=$T timeout 100 /usr/bin/python3 - "$T/profile" "$@" <<'PYTHON'
import sys
from selenium import webdriver
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.support.wait import WebDriverWait
options = webdriver.ChromeOptions()
for option in "--headless", "--no-sandbox", "--no-proxy-server", "--disable-background-networking", f"--user-data-dir={sys.argv[1]}":
    options.add_argument(option)
with webdriver.Chrome(service=Service("/usr/bin/chromedriver"), options=options) as browser:
    browser.get(sys.argv[2])
    print(WebDriverWait(browser, 60).until(lambda _: next((it for it in sys.argv[3:] if it in browser.title), None)))
PYTHON
}
if ! control; then
    beside setpriv --reuid 7002 --regid 7002 --clear-groups /usr/bin/python3 -m http.server --bind 127.0.0.1 --directory "$T/site" "$port" >/dev/null 2>&1
    other=$!
    must within 60 curl -sf --noproxy '*' "http://127.0.0.1:$port/"
    must shows_title "${before%%#*}" installed
    kill "$other"; wait "$other"
fi
must start_lone_node --http "$port"; must within 60 address
title=$(shows_title "$(address)" planted Hawser) || untried "the browser shows neither page"
[ "$title" = Hawser ] || shows "the new key was opened in the other user's page"
holds
