# An attribute holds a set of values

## The problem

An extended attribute had one slot. f4a57ca6 kept a displaced value as a stored attribute, `NAME (conflict 1)`, with room for 16. That ended one loss, and left five:

| Bug | Why |
|---|---|
| `equal-saves-drop-one-value`, `merged-folders-hide-one-value` | Things that show as one never passed through the rule that makes copies |
| `streams-copy-empties-another-stream` | Copies took from the 128 KiB that a program may set |
| `restore-leaves-attributes-copy` | The undo was noted for the version seen, and the copy was made in the newest |
| A value beyond the cap (no script) | Any cap drops a value |
| A change repeated after a transfer (no script) | It no longer knew what its author had seen |

## Options

1. **A new field with the sets, and names derived at each lookup**, numbered from 1. Backups, tar streams, mirrors, restores and `.hawser/past` all read `xattrs`, so each would have had to learn of the
   field. And the numbers shift: once `(conflict 1)` is removed, `(conflict 2)` takes its name, so a command that is run twice removes a value that nobody looked at. Not built.
2. **The set in the same map, each value under a name that comes from its hash.** Taken. A name is a copy exactly if its number matches its value, so no second structure can disagree with the first,
   the union of two sets is the union of two maps, and every tool carries copies without knowing of them. It costs an eight-digit number in place of a 1.
3. **The first value keeps the name**, as with files. The record would then name the site whose value became the copy. But the manual has always said that the later holds, and superseded versions fold late changes so. Not built.

The id of a value is its hash. So a value that is set, replaced and set again counts as seen by whoever saw it the first time. That loses no bytes that its remover had not read.

## What was wrong at first

The exhaustive test (32 states each for what was seen, wanted and met) failed the first rule. An author who has a value under both names and removes one relies on the other, and another site may have removed just that.
The first rule guarded only the removal of the copy. Now either stays if it is the last.

A change to a merged thing first wrote every shown value to every face, so that a copy which existed only in the view would outlast the change. A tester showed that the rules take those for new values,
which undid another site's removal (`merged-folder-regains-replaced-attribute`). The tester's mend moves a face's own value to its copy's name, and gives no face another's.

## What was kept

`XattrFrom` is still written at level 4, against the plan to delete that. Without it such a fleet would drop every concurrent value until its level is raised. Its cap is part of its meaning, so that stays too.
The choice in `merge_xattrs` stays for what is nobody's work, such as Windows' flags.

The records are notes on the branch, so that listing conflicts decodes no attributes. Things that show as one have no note, and are found with the other clashes of names. The root has copies like any folder, but no record, since it has no place to be listed at.

Nothing was timed. A change of a user's attribute writes one more small row, for the undo.
