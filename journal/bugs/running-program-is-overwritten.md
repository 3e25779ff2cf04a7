# A program that was running from the mount could be written over
Status: fixed

**How it showed.** Two of `pjdfstest`'s cases failed once [a site of one node had the gate](sendfile-during-truncation-gives-zeros.md). Sites of several nodes had lacked `ETXTBSY` before that.
**Cause.** Linux 7.3 does not keep writers from a running program if a `fanotify` listener can stop reads of its file.
**Fix.** The node knows an `open` by `exec`, and refuses that beside a writer, and a writer beside that (`check_not_busy` in `fs/src/handles.rs`). [Other nodes](running-program-is-overwritten-from-another-node.md) came later.
**Test.** `tests/defects/saves/running-program-is-overwritten.sh` failed before, and passes now.
**Cost.** The refusal takes a second, since the other handle's release may be on its way.
**Review.** Run on a site of three nodes. Refused: `truncate`, `O_TRUNC`, an append, a write after a rename, and running a file that was being created or was mapped for writing. Allowed: six ways of replacing a running program
and then writing and running the new one, changing its attributes, editing a running script, and 60 rounds of writing and then running at once. By reading, the check and the new handle are not one step,
so an `exec` and an `open` at the same moment could both succeed. Twelve tries did not show that.
**Review.** Run: an append, `truncate` by name and by descriptor and `O_RDONLY | O_TRUNC` on a running program, and running one that is open for writing, all gave `ETXTBSY`. 150 rounds of copying and running gave none, on a busy machine.
