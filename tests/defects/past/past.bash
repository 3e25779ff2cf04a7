# shellcheck shell=bash
# mark: sets $before to a time after all changes so far, and before all later ones. Run it inside the mount.
mark() {
    must "$HAWSER" log
    before=$(date -u +%FT%TZ)
    sleep 1.1
}

# back PATH [OPTION...]: goes back to the mark, as $WHO or root, which has to succeed. What it says is in $T/said.
back() { as "${WHO:-0}" "$HAWSER" restore "$@" --at "$before" --yes >"$T/said" 2>&1 || shows "restore $*: $(grep -a 'left out\|error' "$T/said")"; }

# survey DIRECTORY: its names, modes and bytes.
survey() { (cd "$1" && find . -printf '%p %m\n' -type f -exec md5sum {} + | sort); }
