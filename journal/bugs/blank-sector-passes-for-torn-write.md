# A lone node took a blank sector at the end of its log for a write that was cut short
Status: fixed

**How it showed.** It had been suspected from reading. After a power cut straight after a save, the last sector of the site log was zeroed, and 19 of 20 saves were left. After a kill or a stop,
or a power cut two seconds later, all 20 were, because the metadata had them.
**Cause.** The log's file is then byte for byte what a power cut during that sync would have left, and nothing else on the disk said that the sync had ended.
**Fix.** A site's only voter copies each frame to a second file, and syncs that, before it acknowledges the frame (`sitelog/src/wal/mirror.rs`). A start puts back whatever the last two
segments have lost and the mirror has. That also mends damage of any size to recent entries, for which the node used to refuse to start.
**Test.** `tests/defects/nodes/blank-sector-passes-for-torn-write.sh` and `blank-sectors-stop-lone-node.sh` showed it before, and hold now.
`a_lone_node_gets_back_what_a_power_cut_and_blank_sectors_take_from_its_log` and `a_node_that_is_left_as_the_only_voter_does_too` were written with the fix.
By hand, with another program keeping the disk full: the mirror went on in a piece of ballast, and 1,500 renames outlived a power cut and 20 KB of blank sectors.
**Cost.** On a site with one voter every round of the log is written twice, with two syncs in a row. A save of 4 KB with `fsync` took 8 to 14 ms at the median against 5 to 8,
in three runs each of a debug build on an overloaded machine. The mirror grows with the log to 4 MiB, or more after a longer frame, and each start writes it anew. On a full disk it takes that from the ballast. A new data format.
**What is left.** A disk that blanks the same frame in both files. The bytes of larger files still have one copy on such a site: damage to them is found, and can be repaired only from another site.
**Review.** Read, and run with a power cut each time: the last segment or the last two zeroed whole, also after a new segment, and the mirrors zeroed, garbled, swapped or removed, also on a full disk. No save was lost.
With the last segment cut to nothing the node refuses to start. With it removed, the node served without its saves: [lost-segment-goes-unnoticed](lost-segment-goes-unnoticed.md).
A second review. Run with a power cut and blank sectors twice in a row, after a restored backup, after one whose mirror was ahead of its log, and after going from one node to three and back. No save was lost.
