# An editor that reloads its own save after a restart leaves a needless copy
Status: fixed

**Found by** the promise checker's short seed 1, as `NoNeedlessConflict`, in a whole run. 0ec16ca0 has it too.
**How it showed.** An editor saved on top of another site's version, its node was killed, and it read its save again. Another site's edit took the name. The editor's next save left the first as a copy.
**Cause.** After a restart every stored sighting is a guess. The reading then counted as a possible backup, since the process went on to write as many bytes outside the mount, so it never became proof again.
**Wrong guess.** That the save had still been a draft, and had got new ids at the cold start. The control, with the file released, showed the defect too. Variants showed that it needs the restart, and another site's version beneath the save.
**Fix.** A stored sighting says whether it is of the process's own save. That process has no earlier version, so its reading needs no review.
**First try.** It stored whether the sighting was proof. A reviewer showed that a reading for a backup is proof until its review, so a restart in between would have let a stale save leave no record.
**Test.** `tests/defects/audited/reload-after-restart-leaves-needless-copy.sh`, and for the first try `backup-read-twice-across-restart-passes-for-reload.sh`.
