# A program that moves another site's file to a name, and then saves there, makes a copy
Status: fixed

**How it showed.** A tester of clients had a shell write `report`, run `mv template report`, and write `report` again. The template was an old file of another site's, and became a conflict copy.
**Cause.** The shell still counted as working from its first file, and so as not having seen the template.
**Fix.** A process that moves such a file over the version which it knew, or has started the process that does, works from that file from then on (`replacers`, `fs/src/deputies.rs`). That does not go for a conflict copy, or if it has removed a version unseen, or had read an older one of that file.
**Test.** `tests/defects/saves/own-move-makes-needless-copy.sh` failed before, and passes.
**Cost.** For any other program the file is still unseen, and becomes a copy. Nothing else would keep that site's work from an editor that was open all along.
