#!/bin/bash
# Harm: whoever overhears the network gets root's access to the tree
# Needs: --http on a network address
# Story: The port is opened to the network for Prometheus. An administrator at another machine uses the console there too, and its key travels unencrypted.
# Control: the other machine asks only for /health.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

up < <(printf '[[site]]\nname = "%s"\nserve_args = ["--http", "0.0.0.0:7480"]\n' bergen skarv)
must within 60 on bergen-1 console
key=$(on bergen-1 console | sed -n 's/.*#key=//p')
# answer NODE HOST PAGE
answer() { lab exec "$1" curl -s --noproxy '*' -m 15 -o /dev/null -w '%{http_code}' -H "Authorization: Bearer $key" "http://$2:7480/$3"; }
is_monitored() { [ "$(answer skarv-1 10.42.1.1 health)" = 200 ]; }

must within 60 is_monitored
for host in 127.0.0.1 10.42.1.1; do
    [ "$(answer bergen-1 "$host" api/status)" = 200 ] || shows "the console refuses its own machine at $host"
done
control && holds
for page in "" api/status; do
    code=$(answer skarv-1 10.42.1.1 "$page")
    [ "$code" = 403 ] || shows "another machine gets $code for /$page"
done
holds
