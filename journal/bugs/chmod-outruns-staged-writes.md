# A `chmod` opened up the private bytes that had just been overwritten
Status: fixed

**How it showed.** A program rewrote a 0600 file and made it 0644 before closing it. Other nodes and sites showed the old bytes with the new mode.
**Cause.** The change of mode went to the site log at once, while the writes were staged. And a save that is held showed other sites its old bytes with its present attributes.
**Fix.** A change of mode, owner or list that could let somebody in first saves an unsaved rewrite, as unfinished. A hold remembers the attributes of the bytes that other
sites still see, and they get no wider ones (`Attrs::no_wider_than`), also if the node dies. A narrower mode goes out at once.
**Test.** `tests/defects/access/chmod-outruns-staged-writes.sh`, which failed before and passes now;
`truncation::a_wider_mode_is_never_shown_on_the_bytes_that_were_overwritten` in `crates/fs/tests`.
**Cost.** Such a call takes a save's time, and fails if the disk has no room for that. After a change of owner or list, only the earlier owner can read the old bytes
at other sites until the file is closed or synced. Stored rows changed shape.
**Review.** An independent review found that the old bytes were still opened up by a move out of a private directory, or by a `chmod` of that directory. Both stories hold now.
