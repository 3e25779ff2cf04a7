#!/bin/bash
# Harm: wrong answer
# Needs: one fault
# Story: A program rewrites a report and closes it with success, while it or a child keeps a duplicate of the descriptor. Its node is killed. The
#   site falls back to the older version, and the save becomes a conflict copy. Breaks P9 and P20. Beside it are programs whose closes say
#   nothing, and whose halves of a rewrite must not take a name.
# Outcome: no close can be told from those, so each save is whole in a copy.
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1) S=$(mnt skarv-1)
shells=$(echo {bash,dash}-{empty,3,group,children,quiet,hidden})
halves="$shells header mapped goes-on twice execs"
wholes="duplicate forked orphan thread"
for name in $wholes recent $halves; do must save "$S/$name" first; done
settle

# half NAME SCRIPT: each shell begins to rewrite $0, and stops at `pause`.
half() {
    for shell in bash dash; do
        beside $shell -c 'said=$1; pause() { : >"$said"; exec sleep 300; }; '"$2" "$S/$shell-$1" "$T/$shell-$1"
    done
}
half empty 'pause >"$0"'
half 3 'exec 3>"$0"; echo half >&3; pause'
half group '{ echo half; pause; } >"$0"'
half children '{ echo half | cat; pause; } >"$0"'
half quiet 'step() { sleep 2; }; { echo half; step >/dev/null; step >/dev/null; pause; } >"$0"'
half hidden 'step() { sleep 2; }; exec 3>"$0"; echo half | cat >&3; step 3>&-; step 3>&-; pause'
for name in $shells; do must within 60 ls "$T/$name"; done

# Its children last until it is killed.
program solver
must does solver "import subprocess, threading; alive, _ = os.pipe()"
must does solver "def rewrite(name, text): f = os.open('$S/' + name, os.O_WRONLY | os.O_TRUNC); os.write(f, text); return f"
must does solver "f = rewrite('header', b'half'); subprocess.Popen('cat', stdin=alive, stdout=f); os.close(f)"
must does solver "f = open('$S/mapped', 'w+b'); f.truncate(4096); pages = mmap.mmap(f.fileno(), 0); f.close()"
must does solver "f = rewrite('goes-on', b'first'); os.close(os.dup(f)); os.write(f, b'half')"
must does solver "rewrite('twice', b'half'); f = os.open('$S/twice', os.O_WRONLY); os.write(f, b'h'); os.dup(f); os.close(f)"
must does solver "f = rewrite('execs', b'half'); subprocess.run('true', close_fds=False, preexec_fn=os.getpid)"
must does solver "f = rewrite('duplicate', b'second'); os.dup(f); os.close(f)"
must does solver "f = rewrite('forked', b'second'); subprocess.Popen('cat', stdin=alive, pass_fds=[f]); os.close(f)"
must does solver "f = rewrite('orphan', b'second'); subprocess.run(['setsid', '-f', 'cat'], stdin=alive, pass_fds=[f]); os.close(f)"
must does solver "f = rewrite('thread', b'second'); os.dup(f); t = threading.Thread(target=os.close, args=[f]); t.start(); t.join()"
for name in $wholes; do ! within 15 grep -q second "$B/$name" || shows "$name has the name while it is open"; done
must does solver "f = rewrite('recent', b'second'); os.dup(f); os.close(f)"
# Long enough for the node to learn that the file is still open.
sleep 5
must within 60 is_known_unfinished skarv-1 "$S/recent"
must lab kill skarv-1
kill -9 "${STARTED[@]}"
must lab start skarv-1
settle

for name in $wholes recent; do
    found=$(with_copies bergen-1 "$name")
    [ "$found" = "first | second" ] || shows "the save is not the one copy beside the last finished version: $name has $found"
done
for name in $halves; do [ "$(cat "$B/$name")" = first ] || shows "half a rewrite has taken the name $name"; done
holds
