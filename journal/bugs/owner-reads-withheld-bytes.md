# A file's owner reads bytes that were written over on a node that cannot save
Status: fixed

**How it showed.** In the review of [chown-outruns-silent-node](chown-outruns-silent-node.md), in two ways. A user owned a file in a folder that he could not enter, and the folder was opened up.
And a file that was being withheld was given to him by another site. He read the old bytes of both, at both sites. So he did if the other site gave a file away that nothing had yet withheld.
With no fault at all, a slow link did the same, and the history gave an owner what had been saved over in such a folder. Whoever deleted a withheld file got it from the history too.
**Cause.** Nothing was withheld from a file's owner, nor in the history from its deleter. Neither shows that they could read the bytes before.
**Fix.** One rule decides for the mount, the history and `restore` (`View::was_within_reach`): the reader must surely have passed each barrier that has fallen. Whoever saved the version has passed the directories.
`Call::Withhold` names the directories above the file and its owner at that moment, so a later `chown` gives nothing, and is no longer refused. A backup of bytes that are withheld from their owner goes to their author, or to root.
**Test.** `owner-reads-withheld-bytes.sh`, `owner-reads-old-bytes-on-slow-link.sh` and `owner-digs-up-withheld-bytes.sh` in `tests/defects/access` failed before and pass now.
**Cost.** A barrier does not tell whom an access list admitted. After a change of such a list, an owner or a deleter who did not save the version needs root to get it back. The version of records was raised.
**Limit.** A site that has not heard of an overwrite can give away the version that it shows. See [cut-off-site-gives-away-old-bytes](cut-off-site-gives-away-old-bytes.md).
**Review.** Run with a paused node and with a slow link. The owner touched, truncated, moved, exchanged and renamed the files over others or to a backup's name, changed their modes and attributes, and opened one with `O_RDONLY | O_TRUNC`. He read no old bytes.
