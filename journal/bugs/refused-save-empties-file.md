# A save that was refused for lack of room left an empty file at every site
Status: fixed

**How it showed.** On a full disk a program opened a drawing with `O_TRUNC`, its `write` failed, and it closed the file.
**Cause.** The refusal was forgotten, so the close saved the truncation. With `command > file` the shell's close had saved it already, and the release published that.
**Fix.** The node remembers a refused write until the program makes it good. Until then the `close`, unlock or `fsync` of that rewrite fails with the
same error. At the release its writes are dropped, and whatever earlier closes had saved of it is set aside (`Call::Break`), so the last whole version keeps the name.
**Test.** `tests/defects/saves/refused-save-empties-file.sh`, which failed before and passes now; `full_disk::a_refused_rewrite_leaves_the_file_as_it_was` in `crates/e2e`.
**Cost.** A program that patches a file, has one write refused and closes without `fsync`, loses its other unsaved writes too. Its `close` says so.
**Review.** An independent review tried `cp`, two descriptors and a mapped rewrite on a full disk, which held. It found [refused-fallocate-empties-file](refused-fallocate-empties-file.md).
