#!/bin/bash
# Harm: wrong answer
# Needs: one fault
# Story: As cut-off-node-copies-to-old-end, for a program that runs under a debugger, and one that calls the kernel as 32-bit programs do.
#   Each is told that the file has no more. A refusal is no wrong answer, if the call after it has the line. Breaks P8.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

cat >"$T/narrow.c" <<'C'
long copy(int from, int to) {
#ifdef __x86_64__
    long copied;
    __asm__ volatile("push %%rbp; xor %%ebp, %%ebp; int $0x80; pop %%rbp"
                     : "=a"(copied) : "a"(377), "b"(from), "c"(0), "d"(to), "S"(0), "D"(100) : "memory", "r8", "r9", "r10", "r11");
    return copied;
#else
    return -1;
#endif
}
C
must cc -shared -fPIC -mno-red-zone -o "$T/narrow.so" "$T/narrow.c"
sites bergen:3
for name in traced narrow; do
    must save "$(mnt bergen-2)/$name" first
    program $name
    [ $name != traced ] || traced=$!
    must does $name "log = os.open('$(mnt bergen-3)/$name', os.O_RDONLY); copy = os.open('$(mnt bergen-3)/$name.copy', os.O_WRONLY | os.O_CREAT)"
    must does $name "os.copy_file_range(log, copy, 100)"
done
beside strace -o /dev/null -p "$traced" 2>"$T/strace"
must within 60 grep -q attached "$T/strace"
must lab cut bergen-3 bergen-1
must lab cut bergen-3 bergen-2
must sh -c "echo second >>'$(mnt bergen-2)/traced' && echo second >>'$(mnt bergen-2)/narrow'"
heal_soon() { sleep 2; lab heal; }
beside heal_soon >/dev/null 2>&1
beside does narrow "assert ctypes.CDLL('$T/narrow.so').copy(log, copy) == 7 or os.uname().machine != 'x86_64'"
narrow=$!
does traced "
try: copied = os.copy_file_range(log, copy, 100)
except PermissionError: copied = os.copy_file_range(log, copy, 100)
assert copied == 7" || shows "under a debugger the line was not copied"
wait $narrow || shows "a 32-bit call did not copy the line"
holds
