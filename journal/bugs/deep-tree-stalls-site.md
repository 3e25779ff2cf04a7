# One user's deep tree stalled everybody's saves
Status: fixed

**How it showed.** Renames of directories 20,000 levels down made other users' saves wait for seconds.
**Cause.** Each rename walks all ancestors in the thread that applies the site log, and depth had no bound.
**Fix.** [A limit on depth](../depth.md).
**Test.** `tests/defects/wrong-answers/deep-tree-stalls-site.sh`, which was written to show it at 0e48e28, and holds since 11c8d10. In Rust: `limits::directories_nest_only_so_deep_whether_they_are_made_or_moved`.
**Cost.** Directories nest at most 512 deep.
**Review.** Run: an exchange that would nest too deep is refused either way round. The checks in moves and imports were only read, and nothing was found.
