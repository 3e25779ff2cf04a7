# A bucket's outage hung the second half of a long save
Status: fixed

**How it showed.** A file that is written for over 20 s is saved in parts, each on top of the last. Most of this one's bytes were in the bucket already.
**Cause.** As in [bucket-outage-hangs-save-under-way](bucket-outage-hangs-save-under-way.md).
**Fix.** The same.
**Test.** `tests/defects/bytes/bucket-outage-hangs-long-save.sh` failed before, and passes now.
**Cost.** The same.
**Review.** An independent review read the change and found no fault. It ran no variants.
