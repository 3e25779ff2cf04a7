# An editor that reloads its own save after a restart leaves a needless copy
Status: fixed

**Found by** the promise checker's short seed 1, as `NoNeedlessConflict`, in a whole run. 0ec16ca0 has it too.
**How it showed.** An editor saved on top of another site's version, its node was killed, and it read its save again. Another site's edit took the name. The editor's next save left the first as a copy.
**Cause.** After a restart every stored sighting is a guess. The reading then counted as a possible backup, since the process went on to write as many bytes outside the mount, so it never became proof again.
**Wrong guess.** That the save had still been a draft, and had got new ids at the cold start. The control, with the file released, showed the defect too. Variants showed that it needs the restart, and another site's version beneath the save.
**Fix.** A stored sighting says whether it was proof. A process that had proof of this very version has no earlier one, so its reading needs no review.
**Test.** `tests/defects/audited/reload-after-restart-leaves-needless-copy.sh`.
