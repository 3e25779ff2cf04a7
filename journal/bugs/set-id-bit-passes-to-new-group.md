# A set-group-id bit passes to a group that another site has given the file
Status: open

**How it showed.** Ola ran `chmod g+s` on his tool while root ran `chgrp` on it at another site. In both orders of commit his bytes were then set-group-id for the new group. So it is in 0ec16ca0.
**Cause.** `AccessChange::changes_for` lets two changes limit each other only if one is to the owner. So the same story with `chown` and `u+s` holds. `Entrust` guards only against other versions.
**A way to mend it.** On a file that has been entrusted, a change of group could withhold the privileges as a save does, and `Entrust` could take them from a file whose group is not the one meant.
**Test.** `tests/defects/access/set-id-bit-passes-to-new-group.sh`, which is expected to fail.
