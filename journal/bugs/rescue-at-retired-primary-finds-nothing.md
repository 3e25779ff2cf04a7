# The rescue at a retired primary found nothing
Status: fixed

**How it showed.** `site unsent` listed nothing, although a save had never left.
**Cause.** The site still took itself for the primary, and so called all that it held stored.
**Fix.** A primary that has no linked site with all of its commits lists what no other site has acknowledged (`node/src/unsent.rs`).
**Test.** `tests/defects/recovery/rescue-at-retired-primary-finds-nothing.sh`. It was written to show it at 0e48e28, and holds since 11c8d10, with the file in the rescue.
**Cost.** It may list too much.
**Review.** An independent review read `unsent.rs` and ran two variants, in which the bytes of a 20 MB file were still on their way at the takeover, one with a retention of 2 s to hasten acknowledgements. The file was listed both times. Three sites were not tried.
