# One damaged file kept `site rescue` from saving any
Status: fixed

**How it showed.** A retired vessel had one bad block in one unsent file. The command failed without naming it, and removed the archive.
**Cause.** A read error ended the stream.
**Fix.** Each file is read through before its header is sent. One that cannot be read is left out and named, the archive is kept, and the command exits with 1.
**Test.** `tests/defects/fleet/one-damaged-file-stops-rescue.sh` failed before and passes now.
**Cost.** A rescue reads each file twice.

**Review.** An independent review only read it. A file that cannot be read for another reason is also called damaged; it is still named, and the command fails.
