# Opening a folder showed other sites the bytes that an open file had been written over
Status: fixed

**How it showed.** An independent review of [opening-a-folder-outruns-the-delete](opening-a-folder-outruns-the-delete.md): Kari rewrote a file in her
closed folder, kept it open, and opened the folder. Other sites showed the old bytes to anybody.
**Cause.** Only a save concealed the old version, and these writes were still staged.
**Fix.** Opening a directory up, or moving anything from behind a barrier, first saves the rewrites beneath it on that node as unfinished, and logs
`Conceal` for the versions that they replace (`prepare_to_expose`).
**Test.** `tests/defects/access/opening-a-folder-outruns-the-rewrite.sh` failed before and passes now.
**Cost.** Such a call takes those saves' time. If the rewrite is then broken off, the old version stays closed to others until its owner saves it
again.

**Review.** An independent review ran its first stories again, and opened the folder by `setfacl` and by `chown`. Those held. It found the
old bytes still readable after stores into a shared mapping that were not synced, and after writes that were staged on another node than the
one that opened the folder.
