# A paused link passes for a site that lacks the bytes
Status: fixed

**Found by** an independent test of the core. `history --cat` said that no linked site had a version which the office had, and `site retire` offered `--lose-history`.

**Cause.** A recall passes over a link that is shut, and had no answer for that.

**Fix.** Both name the pause or the budget, and `site retire` then suggests no loss.

**Test.** `tests/defects/core/paused-link-passes-for-absent-bytes.sh`, and `members/retiring-keeps-to-a-pause.sh`.

**Cost.** A new answer between a site's nodes.
