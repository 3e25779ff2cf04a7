# Directories with different default access lists merged
Status: fixed

**How it showed.** What was then saved at one site was open to a user whom only the other site's list let in.
**Cause.** Merging compared the access list, and not the default one.
**Fix.** It compares both. The second directory is a conflict copy.
**Test.** `tests/defects/admitted/merged-directory-takes-others-default-list.sh` failed before and passes now.
**Cost.** None known.

**Review.** An independent review tried equal lists, which merged, and different ones and a list that was set later at one site, which stayed apart.
