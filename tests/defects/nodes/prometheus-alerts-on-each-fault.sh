#!/bin/bash
# Harm: trouble goes unnoticed
# Needs: an administrator who relies on monitoring
# Story: Debian's Prometheus watches a vessel with the rules that are shipped, less their waits. A sound site raises no alert. Each
#   rule then fires for its own fault, and a dead node fails /health.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib.sh"
rules=$(dirname "$0")/../../../docs/alerts.yml
up <<EOT
adjustable_clocks = true
[[site]]
name = "bergen"
[[site]]
name = "skarv"
nodes = 3
disk_mib = 512
serve_args = ["--http", "7480"]
EOT
B=$(mnt bergen-1) S=$(mnt skarv-1)
page() { lab exec skarv-1 curl -s "localhost:$1"; }
firing() {
    page 9090/api/v1/alerts | python3 -c 'import json, sys
for it in json.load(sys.stdin)["data"]["alerts"]: print(it["labels"]["alertname"], it["labels"].get("kind", ""))'
}
fires() { firing | grep -q "^Hawser$1"; }
expect() { for alert in "$@"; do within 120 fires "$alert" || shows "no $alert among: $(firing)"; done; }
is_scraped() { page 9090/api/v1/query?query=hawser_usable | grep -q '"1"'; }

must promtool check rules "$rules"
page 7480/metrics | promtool check metrics || shows "the metrics are faulty"
grep -v ' for: ' "$rules" >"$T/rules.yml"
cat >"$T/prometheus.yml" <<EOT
global: { scrape_interval: 2s, evaluation_interval: 1s }
rule_files: [rules.yml]
scrape_configs: [{ job_name: hawser, static_configs: [{ targets: ["localhost:7480"] }] }]
EOT
beside "$HAWSER" lab exec skarv-1 prometheus --config.file="$T/prometheus.yml" --storage.tsdb.path="$T/series" \
    --web.listen-address=localhost:9090 2>"$T/prometheus.log"
within 120 is_scraped || untried "nothing is scraped: $(tail -n 3 "$T/prometheus.log")"
[ -z "$(firing)" ] || shows "a sound site raises $(firing)"

must on bergen-1 retention 1h --yes
must lab clock skarv -- -2592000
must on skarv-1 verify
must on bergen-1 quota --user 7001 0
must mkdir "$T/old"
for n in {1..600}; do echo "$n" >"$T/old/$n.dwg"; done
must on bergen-1 import "$T/old" --to plans
must rm -r "$B/plans"
must lab cut skarv
must save "$B/hull.dwg" ashore
must save "$S/hull.dwg" aboard
must lab heal
settle
expect Destruction ConflictsOpen QuotaNearlyFull
must dd if=/dev/urandom of="$B/scan" bs=1M count=1
settle
must on skarv-1 link skarv --budget 1MB
expect BudgetNearlyUsed

must lab cut skarv
must save "$S/log.txt" noon
within 60 eval 'page 7480/metrics | grep -q "^hawser_peer_connected.* 0"'
must lab clock skarv 0
must lab kill skarv-3
expect WorkUnsent ScrubOverdue SiteAway ReclaimingHeldBack "Alarm node-down"
[ "$(page 7480/health)" = node-down ] || shows "/health says $(page 7480/health)"
cat /dev/zero >"$(data skarv-1)/../filler" 2>/dev/null
expect DiskLow
must lab kill skarv-1
expect NodeSilent
holds
