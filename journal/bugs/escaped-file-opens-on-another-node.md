# A file that has left a closed folder can be opened on another node
Status: open

**Found by** a tester.
**How it showed.** Kari had a file open in her closed folder when Ola's move of it arrived from sea. Her node refused him the open, but its neighbour did not, and his descriptor read her next save. [The journal](../private-work.md) likens that to a descriptor from before a `chmod`, but he opens it after both her `chmod` and her open.
**Cause.** The guards of an open are known only on its node (`is_due_back`, in `fs/src/open/opening.rs`).
**Test.** `tests/defects/recorded/escaped-file-opens-on-another-node.sh`, which is expected to fail.
