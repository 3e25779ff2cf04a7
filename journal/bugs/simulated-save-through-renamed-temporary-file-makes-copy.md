# In the simulator, a save through a handle on a temporary file makes a needless copy once that has been renamed over the document
Status: open

**Found by** the simulator's seed 9007199254761612. It is older than [held entries](../arrivals.md).
**How it showed.** One program renames its temporary file over a document, while another has the temporary file open. The second one's save sets the first one's aside as a conflict copy.
**Cause.** By reading. The rename gives the bytes another version, which the handle does not know for the one that it has read.
**Fix.** None has been tried.
**Test.** `tests/defects/simulated/simulated-save-through-renamed-temporary-file-makes-copy.sh`, which is expected to fail.
