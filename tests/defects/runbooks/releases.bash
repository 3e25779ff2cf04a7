# shellcheck shell=bash
# What the stories about an upgrade from 0.3.0 share. `scripts/build-old a7fbd9a3` builds that release, or HAWSER_0_3_0 names it.
LAST=$T/last NEW=$(realpath "$HAWSER")
must cp "${HAWSER_0_3_0:-$(dirname "$0")/../../../target/old/a7fbd9a3}" "$LAST.program"
# The lab accepts a risk whose name that release would refuse.
cat >"$LAST" <<END
#!/bin/sh
HAWSER_ACCEPT_RISKS=lost-sync,mixed-reads,unguarded-copies,hidden-programs exec "$LAST.program" "\$@"
END
must chmod 755 "$LAST"

# sites_of_last_release NAME[:NODES]...
sites_of_last_release() { up --hawser "$LAST" < <(topology_of "$@"); }

# change_to PROGRAM NODE...: restarts each in turn with that.
change_to() {
    local program=$1 node; shift
    for node; do must lab install "$node" "$program"; must lab stop "$node"; must lab start "$node"; done
}
upgrade() { change_to "$NEW" "$@"; }

raise_level() { must within 120 on bergen-1 raise-level --yes; settle; }
