# Two members of a group make the same folder

## The problem

Directories merged only if their owners were equal. So in a project of mode 2770, where every folder is its maker's, two people's `mkdir survey` always left a conflict copy.

## Options

Only the last was built. The others were given up on paper.

| Option | Why not |
|---|---|
| Ignore the owner wherever the group has the owner's rights | A set-group-id parent gives its group to a stranger's folder too. Shown as the owner, the stranger could read the member's work. Old logs would also show other trees |
| Infer membership from the parent's mode | That may have changed since, and says nothing of the parent's own owner |
| The primary gives the later folder to the first one's owner, and the old rule merges them | No format changes. But Ola may have gone on to `chmod 700` and save a secret, which would then lie in a folder that only Kari can enter |
| The owner's own call notes a group of theirs on the folder, and only folders with such notes merge | Chosen |

The note is an extended attribute that is never shown, so no operation or column is new, and an old log has none. It names the owner, so a `chown` voids it. Whether
the group has the owner's rights is worked out anew from the mode and list, so a folder that is closed later parts again. It costs a folder about 20 bytes before compression, and its `mkdir` one read in `/proc`.

An owner has one power that the mode does not show: to change the mode. So the shown owner's change reaches only their own part. The price is that a harmless `chmod` parts the folder.

## Evidence

`tests/defects/wishes/group-makes-one-folder.sh`, on the mount and through Samba, and the simulator's seeds from 2^50 on, in which strangers make such folders too and `Private` judges who can read what.
Of 2,000, one failed. Its shortest history has no such folder, and fails at 51a61d31 too.

## Tried by somebody else

On a real fleet, the shown owner of a merged folder ran `setfacl`, `setfacl -d`, `chgrp`, `chmod` in one step and in three, and moved it to a public place and opened it. A stranger could never read the other member's part.
The note of membership could be neither set nor removed. A file that the other member makes after the merge is in the shown owner's part, and is opened or closed with that, as in any folder of hers.
