# `flock -n` can be refused a free directory
Status: fixed

**How it showed.** It came with [permits](../excluding-nodes.md#locks-on-directories). The script holds with 7106f08, where such locks did not cross nodes at all.
**Cause.** While scripts on two nodes have a directory open, one kernel must have a stand-in. A lock that does not wait leaves no trace, so its node never asked for the permit.
**Fix.** The lock leaves none, but the start of `flock` does, and a shell has no other way to lock. While the gate has a stand-in it has `fanotify` stop each start of that program,
and fetches the permit if the last argument is a descriptor for such a directory (`fs/src/gate/flock_starts.rs`). A node that cannot give way now says so, so a slow answer is no longer taken for a held lock.
**Not built.** Leaving the permit with the first opener passes the script, and refuses the second opener instead. Tracing the shell shuts debuggers out, and only one gate can do it.
**Test.** `tests/defects/locks/free-directory-lock-is-refused.sh` failed before, and passes. `directory-lock-goes-back-and-forth.sh` tries both openers in turn.
**Cost.** While a stand-in lasts, every start of `flock` on that machine passes through the gate, and would wait for one that was stopped by a signal. A paused node delays only those for its own directories, by 5 s.
A copy of `flock` elsewhere, as in a container, is not noticed.
