# A lost pack takes the commits that only a neighbour had
Status: fixed

**Found by** a tester.
**How it showed.** While the primary was down, a vessel made a commit, which a second vessel got. The first then ran `git gc`, and lost its disk before the pack had left.
The second deleted the last copies of the commit's objects. The branch came back and named that commit, so git failed at every site.
It also shows with the second vessel linked throughout, if the first is restored from a backup and is up before the primary.
**Cause.** `was_only_aboard` in `tree/src/shown/alive.rs` leaves out a file whose first entry is held at the primary, as one that was made behind the lost version.
In a unit an entry is held for its own bytes too, so that takes in all that was made before the pack, unless the primary has found the bytes in time.
`worth_seeking` in `wan/src/fetch/stranded.rs` does not look for those while their author is in reach, although it has lost them.
**Fix.** What the lost site made before the lost version is reinstated too, but for its backups. It is then sought like any incoming file.
**Cost.** A `lost-save` record for each of those that nobody has.
**Test.** `tests/defects/voyages/lost-pack-takes-commits-that-only-a-neighbour-had.sh`. Release 0.3.0 fails it too.
