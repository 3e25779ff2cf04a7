# If a site's other nodes were full, Samba refused a save only at its close, which Windows programs never hear of
Status: fixed

**Found by** an independent test of failures that other systems have had.
**How it showed.** Two of three disks were full, and Samba ran on the third. Every write succeeded, and the close threw them away.
**Cause.** A write was admitted by the room on its own node, and only the save asked the majority.
**Fix.** After each of Samba's writes the node compares what it has staged with its neighbours' room (`site/src/bytes/spare.rs`). If a majority may lack that and 32 MiB more,
it saves at once, as unfinished, and the write gets the result (`refuse_in_time`, `fs/src/open/refusals.rs`).
**Test.** `tests/defects/public/samba-save-is-refused-only-at-close.sh`, which failed without the fix.
**Cost.** One new message inside a site, up to ten times a second while Samba writes. On nearly full disks each write costs a save. A silent node can delay a write by 2 s.
Disks that fill between the last write and the close still refuse only the close.
