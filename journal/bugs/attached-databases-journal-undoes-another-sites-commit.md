# The journal of an attached database undid another site's commit
Status: fixed

**Found by** an independent test of the clients.
**How it showed.** A program was killed while it committed to two databases. Another site's version landed beside its journal, and was rolled back by it.
**Cause.** The site left alone any journal that names a super-journal, since its transaction may have been committed.
**Fix.** If the super-journal is in the tree, it was not, and the site rolls back. The super-journal itself stays.
Otherwise the journal is still left alone. That is harmless after a commit, but not if the super-journal is outside the tree. The README lists that.
**Test.** `tests/defects/clients/attached-databases-journal-undoes-another-sites-commit.sh`.
**Cost.** None.
