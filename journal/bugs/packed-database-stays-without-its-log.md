# A deleted database stays in sight without its last commits
Status: fixed

**Found by** an independent test of the mount's fixes.
**How it showed.** The office saved a large archive, and removed a database with its log. Until the archive had landed, a vessel showed the database without the log's commits.
**Cause.** A regression of ef26e303. The database's delete waited for the archive, and its log's did not.
**Fix.** That commit was undone, at the cost that [git-gc-takes-vessels-own-commits](git-gc-takes-vessels-own-commits.md) is open again.
**Test.** `tests/defects/fleet/packed-database-stays-without-its-log.sh`.
