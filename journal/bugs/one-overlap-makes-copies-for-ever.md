# After one overlap, every patch made another conflict copy
Status: fixed

**Found by** an independent test that checked a record of clients' requests.

**How it showed.** Two programs at one site once wrote the same range. From then on each of their saves left a copy.

**Cause.** Each program's last save had become a copy, which counted as another side of a conflict. Its next save then made a copy of the other's.

**Fix.** A patch that is built on the present bytes, of a file that was last patched without being read, is no rival of this site's own version.

**Test.** `tests/defects/record/one-overlap-makes-copies-for-ever.sh`.

**Cost.** None known.
