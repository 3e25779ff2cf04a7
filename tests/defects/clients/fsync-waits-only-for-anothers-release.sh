#!/bin/bash
# Harm: wrong answer, or a call that waits
# Promise: docs/semantics.md: "Other sites see a file after an `fsync`"
# Needs: plain use
# Story: In `job >file; sync file` the kernel may release the job's handle only after the fsync has arrived, which must wait half a second for that.
#   Here a mapping delays the release. The job's own fsync must not wait, since it finishes the file anyway. In the control there is no mapping.
# Cause: `sync` in crates/fs/src/open/closing.rs.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen
B=$(mnt bergen-1)
program job
must does job "import subprocess, time
def seconds(name, sync):
    path = '$B/' + name
    file = os.open(path, os.O_RDWR | os.O_CREAT); os.write(file, b'results')
    '${CONTROL:-}' or ctypes.CDLL(None).mmap(None, ctypes.c_size_t(7), mmap.PROT_READ, mmap.MAP_SHARED, file, ctypes.c_long(0))
    other, before_close = os.open(path, os.O_RDONLY), time.monotonic()
    os.close(file)
    after_close = time.monotonic()
    sync(path, other)
    return time.monotonic() - before_close, time.monotonic() - after_close"
control || does job "assert seconds('theirs', lambda path, _: subprocess.check_call(['sync', path]))[0] >= 0.5" ||
    shows "another program's fsync did not wait for the release"
does job "assert any(seconds(f'own-{n}', lambda _, file: os.fsync(file))[1] < 0.3 for n in range(30))" ||
    shows "each of the job's own fsyncs waited for its release"
holds
