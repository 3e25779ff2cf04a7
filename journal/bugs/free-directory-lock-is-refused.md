# `flock -n` can be refused a free directory
Status: tried and failed

**How it showed.** It is the price of [permits](../excluding-nodes.md#locks-on-directories), and was foreseen.
**Cause.** While scripts on two nodes have a directory open, one kernel must have a stand-in. A lock that does not wait leaves no trace, so its node never asks for the permit.
**Fix.** None is known. A refusal harms less than two holders. A `flock` that opens the directory itself, or waits, gets the permit.
**Test.** `tests/defects/locks/free-directory-lock-is-refused.sh`, which is expected to fail.
**Cost.** None.

**A regression.** The script holds with 7106f08, where such locks did not cross nodes at all.
