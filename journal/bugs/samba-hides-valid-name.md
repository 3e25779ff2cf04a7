# Samba left out a name with a private-use character
Status: fixed

**How it showed.** A file with U+F0B7 in its name was missing from the share's listing.
**Cause.** U+F080 to U+F0FF were always read as stand-ins for stray bytes, but a name that really had one was shown unchanged.
**Fix.** Such a character is shown as the stand-ins of its three bytes, so no two names look alike.
**Test.** `tests/defects/saves/samba-hides-valid-name.sh` failed before and passes now. Also
`a_name_that_has_a_stand_in_is_told_from_one_with_the_stray_byte`.
**Cost.** Windows sees three characters for that one.
