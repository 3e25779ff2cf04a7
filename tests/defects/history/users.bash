# Users who fill a small disk at bergen. Source it after lib.sh, and call `users` once the fleet is up.
alice=7001 bob=7002 carol=7003
B=$(mnt bergen-1)

# writes UID NAME MIB
writes() { as "$1" timeout 120 dd if=/dev/urandom of="$B/all/$2" bs=1M count="$3" iflag=fullblock conv=fsync status=none; }

# fills UID: writes until refused.
fills() {
    local file
    for file in $(seq 99); do writes "$1" "$1-$file.dat" 4 || return 0; done
    untried "the disk did not fill"
}

# Everybody may write everything. Alice saves over hull.dwg, whose first version must then be kept.
users() {
    umask 0
    must mkdir "$B/all"
    must writes "$alice" hull.dwg 1; must cp "$B/all/hull.dwg" "$T/hull"; settle
    version=$(on bergen-1 history all/hull.dwg --json | python3 -c 'import json, sys; print(json.load(sys.stdin)["versions"][0]["id"])')
    must writes "$alice" hull.dwg 1; settle
}
is_kept() { on "$1" history all/hull.dwg --cat "$version" | cmp -s - "$T/hull"; }
has_alarm() { on "$1" status --json | grep -q '"disk-full"'; }
