# The last halves

Five bugs let a part of an unfinished save count, or reach somebody that it should not.

| Bug | Root | Design |
|---|---|---|
| `marked-file-stays-behind-after-move` | The marked file is a second file | [Its file](bugs/marked-file-stays-behind-after-move.md) |
| `pause-between-commands-publishes-half` | A silence ended a hold that only its node can judge | [Its file](bugs/pause-between-commands-publishes-half.md) |
| `lock-gives-old-version-the-new-length` | The state machine did not know of a doubt | [Its file](bugs/lock-gives-old-version-the-new-length.md) |
| `dropped-overwrite-loses-streams`, `dropped-overwrite-leaves-half-a-stream` | Each step of Samba's on a stream was a save | [Streams](samba-module.md#streams) |

[Silence as a mere view](finishing.md#options) was weighed again, and not begun. The argument about single records has [a verdict](verdicts.md#single-records-through-smb).

## What a second developer found

| Bug | Root |
|---|---|
| [A hold outlives its dead node](bugs/hold-outlives-its-dead-node.md) | Drafts join while they are gone through, and a colleague's append disguised a close |
| [An old stream is opened up](bugs/overwritten-stream-is-opened-up-with-its-file.md) | Staging kept it past a `chmod` |
| [The marked file's rights](bugs/marked-file-stays-open-after-another-sites-chmod.md) | To repeat each change on a second file cannot reach other sites' changes. It is now its owner's alone |
| [An idle writer](bugs/idle-writer-lets-half-a-change-stay.md) | An open was taken for a read |

The first script for the marked file gave no verdict, because it ran `hawser wait` at the site whose open file masked the `chmod`.

## What is left

- A node that dies between a close and its release, and stays dead, keeps that save at its site for five minutes or until a `hawser wait`.
- A node that is silent cannot remove the old streams that its clients are overwriting, so opening up reaches those.
- No story has a stream's save by age, its flush failing, or another site's value arriving during its rewrite.
- The module's hooks for streams have not met Samba 4.22 or smbtorture.
