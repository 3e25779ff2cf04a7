# Merging dropped one side's `trusted.` and `security.` attributes
Status: fixed

**How it showed.** In the review of [merging-drops-attributes](merging-drops-attributes.md).
**Cause.** That fix kept only `user.` attributes, but things merge whatever their others are, except for access lists.
**Fix.** A merged thing has all the attributes of its members. Their access lists are equal, or they would not have merged.
**Test.** `tests/defects/saves/merging-drops-administrators-attributes.sh` failed before and passes now.
**Cost.** A rule has changed, so all sites must run this version.
