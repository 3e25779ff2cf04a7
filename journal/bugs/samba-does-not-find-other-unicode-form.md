# A search through Samba misses a name in another Unicode form
Status: open

**Found by** an independent test of failures that other systems have had.
**How it showed.** A client types the name with `å` as one character. It can open the file by that name. But a search for the same name, which is how `dir`, `del`, `copy` and FindFirstFile look for a file, says that there is none.
**Cause,** by reading. guessed. crates/fs/src/names/respelling.rs, `needs_true_spelling`, hides other spellings from Samba's lookups. For an open Samba then asks the mount for the real name. For a search it reads the directory and compares by its own rule, which knows no Unicode forms.
**Fix.** None has been tried.
**Test.** `tests/defects/public/samba-does-not-find-other-unicode-form.sh`, which is expected to fail.
