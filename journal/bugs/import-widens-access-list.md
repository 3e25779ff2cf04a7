# `import` gave a file the wider of its mode and its access list
Status: fixed

**How it showed.** In a comparison with GNU tar on 34 archives that were made by hand. One had mode 0666 and a list that shut the others out, as when `setfacl` runs while tar is reading. Tar made it 0640. `import` succeeded, and made it 0666.
A list that was not valid was stored without a word.
**Cause.** The tree keeps a list's mask, and the rights of the owner and the others, in the mode. `import` stored both as they came.
**Fix.** The mode is cut down to what the list gives, and a file with a damaged list is left out and named. `site rescue` writes the list as the mount shows it, where it wrote one from before the last `chmod`.
**Test.** `tests/defects/fleet/import-widens-access-list.sh` failed before and passes now. The change to `site rescue` has no test.
**Cost.** None.
**Review.** Run with a directory, a pipe and a file of 40 MB, which were all cut down, and with a damaged list on a directory, which was left out with its contents. A damaged *default* list is taken without a word, and the directory then shows none.
