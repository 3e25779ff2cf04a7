# `wait` lets one of two copies of a site go with a save
Status: fixed

**Found by** an independent test of the primary and the members.

**How it showed.** Two copies of the primary ran. The site that saw both restarted, and `wait` at one copy exited 0 with a save on that copy alone.

**Cause.** What a gateway knew of twins was in its memory, and a new one gave "not yet known" as "no". Reading on showed that the wait at any twin also left out its deleted files and old versions.

**Fix.** The knowledge is a row of the witness, and the alarm is raised from that row. If the link to the primary has just changed hands, the answer waits until the other copy could have taken it back. A twin has its witness fetch its history too.

**Test.** `tests/defects/members/restarted-witness-lets-primarys-twin-go.sh`, and `members/twin-leaves-with-deleted-file.sh`.

**Cost.** A new row and order. For 5 s after a cold start of the primary, a wait there is held up. Other sites ask the primary one more question in a wait. A new gateway keeps the alarm for ten minutes more.
