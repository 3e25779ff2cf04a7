# Opening a home folder showed what had been deleted there in private
Status: fixed

**Found by** an independent test of the fixes.
**How it showed.** A colleague restored and read a deleted letter. It was a regression, from 688f0cfe, and was in no release.
**Cause.** A folder counted as keeping nobody out if all who may list the outer one may list it. But whoever may only enter that has passed it too.
**Fix.** It must let all who may enter the outer one both list and enter.
**Test.** `tests/defects/firm/opened-home-shows-what-was-deleted-in-private.sh`, which failed without the fix.
**Cost.** None known.
