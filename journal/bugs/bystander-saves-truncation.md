# Another program's close published a truncation as an empty file
Status: fixed

**How it showed.** One program had opened a drawing with `O_TRUNC`. Another opened it for update and closed it, and the node restarted. Every site had an empty drawing.
**Cause.** The close of any handle that could have mapped the file saved all that was staged, as a whole version. So did any unlock, and any `fsync`.
**Fix.** Such a close saves only if a mapping's pages are staged. An unlock through a handle that has written nothing, and its `fsync` of a file that another
has only emptied, make the writes durable but leave them unfinished, so a crash keeps the last whole version.
**Test.** `tests/defects/saves/bystander-saves-truncation.sh`, which failed before and passes now;
`truncation::another_programs_close_unlock_or_fsync_does_not_make_it_a_version` in `crates/fs/tests`.
**Cost.** None known.
**Review.** An independent review ran one variant: 16 files emptied or half rewritten, on which a second program used `touch`, `chmod`, `setxattr`, `rename`, `flock`, `lockf`, `fsync`, `fallocate` or a close, and then the node was killed. Every name kept its whole version. The `flock` of a half-written file left the half as a conflict copy. Mappings were not tried.
