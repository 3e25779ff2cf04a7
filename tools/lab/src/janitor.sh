# Waits for standard input to end, then removes all that a lab leaves behind except its logs.
# Arguments: the lab's directory, then its network namespaces.
trap '' HUP INT TERM PIPE
dir=$1
shift

# A new lab in the same directory waits here until the last one's janitor has finished.
exec {lock}>"$dir/janitor.lock"
flock "$lock"

# Holding the namespaces keeps their identities from passing to another lab.
held=()
for namespace in "$@"; do
    exec {fd}<"$namespace" && held+=("/proc/$$/fd/$fd")
done

read -r _

# Repeat, since a process may have forked meanwhile.
for _ in 1 2 3 4 5; do
    found=
    for process in /proc/[0-9]*; do
        for namespace in "${held[@]}"; do
            if [ "$process/ns/net" -ef "$namespace" ]; then
                kill -KILL "${process#/proc/}" 2>/dev/null
                found=yes
            fi
        done
    done
    [ -n "$found" ] || break
    sleep 0.1
done

# The mount table is read instead of the directories, since a dead mount cannot be looked at.
mounts=$(cut -d' ' -f5 /proc/self/mountinfo | tac)
while read -r point; do
    printf -v point %b "${point//\\/\\0}"
    if [[ $point == "$dir"/* ]]; then
        umount --no-canonicalize --force --lazy "$point" 2>/dev/null || fusermount3 -quz "$point"
    fi
done <<<"$mounts"

# A node makes its mount point immutable.
chattr -i "$dir"/mnt/* 2>/dev/null
rm -f "$dir/control"
[ -n "$HAWSER_LAB_KEEP_DATA" ] || rm -rf --one-file-system "$dir/nodes" "$dir/mnt"
