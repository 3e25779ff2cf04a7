# An import followed a swapped directory to the fleet's secret
Status: fixed

**How it showed.** A user kept exchanging a directory of the source for a link to the node's data.
**Cause.** The import kept paths, and opened each again later.
**Fix.** It walks by descriptors. See [Importing from a directory that others can change](../import-walk.md).
**Test.** `tests/defects/wrong-answers/import-follows-swapped-directory.sh`, which was written to show it at 0e48e28, and holds since 11c8d10. In Rust: `import::the_nodes_own_data_is_not_imported_by_any_name`.
**Cost.** None known.
**Review.** Only read: each step goes by a descriptor, and a directory is compared again when its turn comes. Nothing was found.
