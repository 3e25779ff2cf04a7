# Root's deletes of files with large attributes stop a node whose disk is full
Status: open

**How it showed.** In an independent review of [renames-crawl-on-a-full-disk](renames-crawl-on-a-full-disk.md), in five of eight runs. Root had made 600 files with 128 KB of attributes each, and filled a disk of 768 MB.
As root deleted those, the node stopped applying its log, for lack of space.
**Cause.** Not traced. Root's changes of such files are admitted one at a time however little room is left (`admit_rewrite` in `site/src/bytes/allowance.rs`).
A flush of the rows may also be what takes the rest. Twelve deletes did not show it in five runs.
**What was tried.** No fix. In one run in which an ordinary user had filled the disk, root deleted 39 files and the node went on.
**Test.** `tests/defects/wrong-answers/roots-deletes-wedge-full-node.sh` is expected to fail, and does so about every other run.
