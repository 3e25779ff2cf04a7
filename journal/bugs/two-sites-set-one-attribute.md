# Two sites set one attribute or stream, and one value is dropped
Status: open

**Found by** a reading of the manual (K145).
**How it showed.** After `setfattr` of one name at two sites, only the later value was anywhere.
**Cause.** A change of an attribute does not say which value its author had seen.
**Fix.** None has been run. A new kind of change could carry a hash of that value, and keep any other that it meets as `NAME (conflict HASH)`. It should go only to a branch's newest version, since late changes are folded.
**Test.** `tests/defects/admitted/two-sites-set-one-attribute.sh`, which is expected to fail.
