# In the simulator, a name is empty while the bytes of its file cross
Status: open

**How it showed.** Eight of about 28,800 [new seeds](../new-seeds.md): seven break `LateBytes`, and one at level 4 breaks `Reference`. Nothing is lost.
**Cause.** There are several, and only the first is traced.

| Histories | What happens |
|---|---|
| `a-side-is-kept-after-a-delete-and-a-new-file`, `a-side-is-kept-over-an-open-file` | A true delete empties the name. The check blames a later entry, admitted in the same command, that makes and deletes a file there for the history. So the check may be what is wrong |
| `a-locked-file-is-saved-after-its-move-and-delete`, `a-side-is-renamed-during-a-takeover`, `a-restored-primary-repeats-a-move`, `a-name-is-empty-beside-two-copies` | An entry leaves a name before another side of the same file has landed there |
| `an-entry-waits-for-a-forgotten-file` | A site holds an entry that the reference admits |
| `a-swapped-file-is-not-shown-at-level-4` | A primary that has lost its disks does not show one of two swapped files when the reference does |

**Test.** `tests/defects/simulated/simulated-name-is-empty-while-bytes-cross.sh`, which is expected to fail.
