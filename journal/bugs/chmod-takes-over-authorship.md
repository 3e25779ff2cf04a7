# A `chmod` took over the authorship of a version
Status: fixed

**How it showed.** Alice saved a file, root changed its mode at once, and the history named only root.
**Cause.** A draft took the user of its last call.
**Fix.** It takes whoever saved its bytes. See [Reports say what they do not know](../answers-about-state.md).
**Test.** `tests/defects/pilot/chmod-takes-over-authorship.sh`, which was written to show it at 7106f08.
