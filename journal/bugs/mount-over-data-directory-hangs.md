# A node that was mounted over its own data hung
Status: fixed

**How it showed.** `serve` waited on its own mount, and ignored SIGTERM.
**Cause.** Nothing compared the two paths.
**Fix.** `serve` refuses, and says why.
**Test.** `tests/defects/wrong-answers/mount-over-data-directory-hangs.sh`, which was written to show it at 0e48e28, and holds since 11c8d10. In Rust: `data_directory::the_tree_is_not_mounted_over_its_own_data`.
**Cost.** None known.
**Review.** Only read: links on either path, bind mounts, and parts of the data that are links. Nothing was found.
