# A vessel that was reset never found the new primary
Status: fixed

**How it showed.** It served an empty tree for ever.
**Cause.** It kept only the primary's address from the day when it joined.
**Fix.** It keeps the present primary and every site's addresses outside its rows. See [One history for each site](../foundings.md).
**Test.** `tests/defects/recovery/reset-vessel-never-finds-new-primary.sh`. It showed the defect before, and holds now.
**Cost.** None known.
