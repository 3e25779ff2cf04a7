# A second takeover left two primaries
Status: fixed

**How it showed.** Both sites were connected, both were the primary, and the fork alarm stayed.
**Cause.** A site could not take back commits that it had got with a state.
**Fix.** A state comes with its log. See [One way back](../rejoining.md).
**Test.** `tests/defects/rejoining/second-takeover-leaves-two-primaries.sh`, which was written to show it at 0e48e28, and holds since 11c8d10. In Rust: `rejoining::a_rebuilt_site_takes_back_commits_that_it_got_with_a_state`.
**Cost.** Stored rows and messages changed shape.
**Review.** Run: two rival takeovers after forgetting, then a third by the old primary, with saves at every site in between and a site killed as they met. They settled
with one primary and every save.
