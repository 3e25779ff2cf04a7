# `restore --at` removed a save that its plan had not shown
Status: fixed

**Found by** a tester, working from the manual.
**How it showed.** The plan had "0 to remove". A drawing that was saved before the answer was removed, and named nowhere.
**Cause.** After the answer the node planned anew, and carried that out.
**Fix.** A preview has a hash of its steps, with the bytes and attributes that each would replace. The confirmation carries it, and the node changes nothing if its new plan differs. The command then shows that, and asks again.
**Test.** `tests/defects/administrator/restore-removes-work-that-it-never-showed.sh`.
**Cost.** In a folder that never rests, only `--yes` gets through. A node of 0.3.0 gives no hash, and behaves as before.
