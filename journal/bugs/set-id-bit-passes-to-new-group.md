# A set-group-id bit passes to a group that another site has given the file
Status: fixed

**How it showed.** Ola ran `chmod g+s` on his tool while root ran `chgrp` on it at another site. In both orders of commit his bytes were then set-group-id for the new group. So it is in 0ec16ca0.
**Cause.** `AccessChange::changes_for` lets two changes limit each other only if one is to the owner. So the same story with `chown` and `u+s` holds. `Entrust` guards only against other versions.
**Fix.** Each order has a rule. `Entrust` takes a set-id bit from a file whose user or group is not the one meant. And on a file that has been entrusted, a change of group takes the set-group-id bit unless its author meant that too.
The first also ends a relative: root's `chmod u+s` passed to an owner that another site had given the file. Withholding as a save does was not taken, since only a new version gets anything back, and `chgrp` with `chmod g+s` makes none.
A tester found a way round the second rule: `chgrp` keeps the bit of a file that its group may not run, so it counted as meant, and Ola's `chmod g+x` then made it work. Such a `chgrp` now takes that `x` instead.
**Cost.** If both sites set the bit, each for another group, it can go though the last group's author meant it.
**Test.** `tests/defects/access/set-id-bit-passes-to-new-group.sh`, and three in `tools/sim/tests/all/privileges.rs`.
