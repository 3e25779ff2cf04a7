# `status` says `committed` of a file whose new rights have not left the site
Status: fixed

**Found by** an independent test of the service.
**How it showed.** On a vessel that is cut off, somebody closes a folder and a file with chmod, and asks whether that has got ashore. `hawser status` says "committed (safe at the primary site)" of both. At the primary both are still open to all. The same node lists the file in `site unsent`, and counts both as tentative in the status of their parent.
**Cause,** by reading. `is_committed` in crates/replica compares the version and its place with the committed state, but not the attributes. `unsent` does, by `has_other_attrs`.
**Fix.** `status` and the console say `tentative`, and `all_committed` is false, while a draft or a tentative entry gives a file or folder other attributes than the committed state has.
**Test.** `tests/defects/service/status-committed-for-unsent-rights.sh`.
**Cost.** None. `state`, in JSON and as an attribute, still speaks of the version alone, because it is never taken back (P15).
