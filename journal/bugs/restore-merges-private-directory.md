# `restore` merged a private directory into an open one of the same name
Status: fixed

**How it showed.** As in [restore-into-another-users-place](restore-into-another-users-place.md).

**Cause.** The same.

**Fix.** The same.

**Test.** `tests/defects/fleet/restore-merges-private-directory.sh` failed before and passes now.

**Cost.** As there.

**Review.** An independent review put a directory with an access list, one of mode 0711 and a symbolic link in the deleted one's place, and restored
from beneath each. All came back beside it, closed.
