# shellcheck shell=bash
# pause_job_after_upgrading NODE...: a site of the last release gets this one on those nodes. Then bergen-3 is paused under a job, whose saves are judged.
pause_job_after_upgrading() {
    local node name A B found
    up --hawser "$(realpath "${HAWSER_LAST:-$(dirname "$0")/../../../target/old/0ec16ca0}")" < <(topology_of bergen:3)
    A=$(mnt bergen-3) B=$(mnt bergen-2)
    for node; do must lab install "$node" "$(realpath "$HAWSER")"; must lab stop "$node"; must lab start "$node"; done
    must within 60 save "$A/plan" old
    settle
    program job
    must does job "files = [os.open('$A/' + name, os.O_WRONLY | os.O_CREAT | os.O_TRUNC) for name in ('plan', 'survey', 'temporary')]
for file in files: os.write(file, b'half')"
    must sync "$A/plan" "$A/survey" "$A/temporary"
    must lab pause bergen-3
    must within 60 grep -q old "$B/plan"
    must lab resume bergen-3
    must within 60 save "$A/later" later
    must does job "for file in files: os.write(file, b' and the rest'); os.close(file)"
    does job "os.rename('$A/temporary', '$A/chart')"
    settle
    found=$(cd "$B" && grep . -- * | xargs -d '\n')
    for name in chart plan survey; do grep -qsx "half and the rest" "$B/$name" || shows "the site has $found"; done
    holds
}
