# Of a path that an archive has twice, `import` kept the first
Status: fixed

**How it showed.** An archive that `tar -r` had brought up to date came in with its old bytes and modes, where GNU tar unpacks the last. The import did name each such path, and failed.
**Cause.** An import replaced nothing, not even what it had just made.
**Fix.** A later entry removes the earlier one, if this very run has made that and nobody has touched it since (`make_way` in `import/src/packer.rs`). A file that was there before
still stays, or an archive could replace any file by first naming it as it is. When a finished import is run again, the refusal of the earlier entry no longer counts.
**Test.** `tests/defects/fleet/import-keeps-first-of-two.sh` failed before and passes now.
**Cost.** Each repeated path waits for all before it, and leaves the earlier file in the history. These are still left out, and named: the later entry if an interrupted run made the earlier,
and one that meets a directory with other rights or is no directory itself.
**Review.** Run against GNU tar, twice over: hard links before and after a replacement, a link replaced by a link, a file and a symbolic link replacing each other, a file replaced by a directory, and `./d/x` after `d/x`. The bytes and the modes of files were the same. Folded case was not tried.
