# A superseded site confirms saves while it is cut off
Status: open

**How it showed.** It was left by the work on [foundings](../foundings.md#what-is-left).
**Cause.** A site must take saves while it is cut off, and until it meets another, nothing tells it of the later founding.
**Fix.** None yet.
**Test.** `tests/defects/admitted/superseded-site-confirms-saves.sh` showed it at d4c99df, and is expected to fail.
**Cost.** None.
