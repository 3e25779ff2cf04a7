# A version from a closed folder came back readable by all
Status: fixed

**How it showed.** Alice cleaned a 0644 file and then opened its folder. The earlier version came back as 0644: by `restore --version`, and by itself when the site with
the cleaned bytes was retired.
**Cause.** Only the restore of a deleted file looked at the barriers that had fallen.
**Fix.** `restore --version`, putting back and reinstating use the same function: see [withheld-version-escapes](withheld-version-escapes.md).
**Test.** `tests/defects/access/old-version-comes-back-open.sh` failed before, in all four of its ways, and passes now.
**Cost.** Its owner must open such a file again.

**Review.** An independent review read the three callers, and ran the variants in [withheld-version-escapes](withheld-version-escapes.md). It found nothing.
