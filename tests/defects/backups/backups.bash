# What the scripts about `hawser backup` share.

# works COMMAND...: as `must`, for a step whose failure is the defect.
works() { "$@" >"$T/said" 2>&1 || shows "$* ($(tail -n 3 "$T/said"))"; }

# fails_with TEXT COMMAND...: it must exit with 1, and say that.
fails_with() {
    local text=$1; shift
    "$@" >"$T/said" 2>&1
    [ $? = 1 ] && grep -qF -- "$text" "$T/said" || shows "$* did not fail with \"$text\" ($(tail -n 3 "$T/said"))"
}

backup() { timeout 300 "$HAWSER" backup "$@"; }
bytes_in() { find "$1" -type f -printf '%s\n' | awk '{ sum += $1 } END { print sum + 0 }'; }

# survey DIR: every name, kind, mode, owner, time, link, attribute and hash there.
survey() (
    cd "$1" || exit
    find . -printf '%p %y %m %U %G %T@ %l\n' | sort
    find . -print0 | sort -z | xargs -0 getfattr -hd -e hex -m '^user\.|^system\.posix'
    find . -type f -print0 | sort -z | xargs -0r md5sum
)
is_as() { survey "$1" | diff "$2" - >"$T/said" || shows "$1 differs: $(head -n 6 "$T/said")"; }

# furnish DIR: one of everything that a tree can hold.
furnish() (
    set -e
    cd "$1"
    mkdir -p hulls/h-204 private empty many
    head -c 12M /dev/urandom >hulls/h-204/lines.3dm
    seq 100000 >hulls/offsets.txt
    echo "the secret tender" >private/tender
    for number in $(seq 150); do echo "$number" >"many/$number"; done
    : >nothing; echo odd >$'odd\n\xff name'
    truncate -s 64M sparse; echo end >>sparse
    ln -s hulls/offsets.txt link; ln -s /nowhere dangling; mkfifo pipe
    chown -hR 7001:7000 private link; chmod 2750 private; chmod 4711 nothing
    setfacl -m u:7002:r private/tender; setfacl -dm g:7000:rwx empty; setfattr -n user.project -v 204 hulls/offsets.txt
    touch -d '2001-02-03 04:05:06.789' hulls/offsets.txt empty
)

# flip FILE: changes the byte in its middle, or changes it back.
flip() { python3 -c 'import sys
data = bytearray(open(sys.argv[1], "rb").read()); data[len(data) // 2] ^= 1; open(sys.argv[1], "wb").write(data)' "$1"; }
