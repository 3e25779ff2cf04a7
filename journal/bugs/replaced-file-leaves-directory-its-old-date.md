# At other sites, a directory whose date was once set keeps it when a file in it is replaced
Status: open

**Found by** an independent test of real programs.
**How it showed.** A project is unpacked with `tar`, which dates its directory 2019. Somebody then saves a file in it with `sed -i`. At the office the directory has today's date. Aboard it says 2019 for good, though it has the new file. So `ls -lt`, `find -type d -newer` and Explorer's "date modified" show no work in that project there.
**Cause,** by reading. guessed. A save by replacement reaches the log as a new version of one file. Only the site that made the calls has seen a name come and go, and drops the time that was set.
**Fix.** None has been tried.
**Test.** `tests/defects/programs/replaced-file-leaves-directory-its-old-date.sh`, which is expected to fail.
