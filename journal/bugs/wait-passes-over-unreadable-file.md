# `wait` succeeds while a file is known to be unreadable
Status: fixed

**Found by** an independent test of the service.

**How it showed.** A vessel had raised `damaged-files`. `wait --site bergen` exited 0 with the repair still on the link.

**Cause.** It waited only for versions that had not landed.

**Fix.** A node that knows of damage asks the sites that it waits for, and returns once it has all that they can mend. Like a missing version, a file of which none of them has a sound copy holds nothing up.

**Test.** `tests/defects/service/wait-passes-over-unreadable-file.sh`.

**Cost.** While a node knows of damage, each wait there goes through all metadata.
