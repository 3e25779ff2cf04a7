# Removing an access list gave the group the mask that another site had widened
Status: fixed

**How it showed.** One site removed the list, another let a colleague write by it, and the whole group could write.
**Cause.** The mask lies in the mode's group bits, and a removal that left the mode as it was said nothing of those.
**Fix.** A removal also limits the group's bits to what its author left (`AttrChange::LimitMode`). Stating the whole mode would have undone another
site's `chmod 600`. A plain `chmod g+w` that is ordered after the removal still gives the group that right, as it would on one machine.
**Test.** `tests/defects/admitted/removed-access-list-opens-file-to-group.sh` failed before and passes now.
**Cost.** The record version and the data format are raised.

**Review.** An independent review removed the list from directories, by `setfattr -x`, by a save by replacement and entry by entry, in both orders.
The group could write nothing.
