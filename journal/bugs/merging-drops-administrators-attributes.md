# Merging dropped one side's `trusted.` and `security.` attributes
Status: fixed

**How it showed.** In the review of [merging-drops-attributes](merging-drops-attributes.md).
**Cause.** That fix kept only `user.` attributes, but things merge whatever their others are, except for access lists.
**Fix.** A merged thing has all the attributes of its members. Their access lists are equal, or they would not have merged.
**Test.** `tests/defects/saves/merging-drops-administrators-attributes.sh` failed before and passes now.
**Cost.** A rule has changed, so all sites must run this version.
**Review.** Run with three sites, and then a rename, an append and a `chmod`, also where the attributes added up to three times their bound. All stayed. Of three values for one name, one did.
An attribute that was removed during those changes came back, which was [merged-file-regains-removed-attribute](merged-file-regains-removed-attribute.md), not yet fixed in that build.
