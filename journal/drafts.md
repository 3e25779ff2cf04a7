# Drafts: how a save by replacement becomes one version

## The problem

AutoCAD saves with four calls: write a temporary file, delete the `.bak`, rename the drawing to `.bak`, rename the
temporary file to the drawing. Word, Excel, vim and git each have their own sequence. Logged call by call, the drawing's
identity ends up in the backup, another site's edit follows it there, and the new drawing has nothing to be a delta of.

## Options

Compared on paper; only the last was built.

1. **Recognise the sequences.** A pattern for each program, and a wrong answer for the next program.
2. **Log each call as an unnumbered operation, and rewrite the tail** when a name is refilled. The draft is then part of
   replay, so another site's entry can land *between* two steps of a save. With vim that is real loss: the remote edit
   follows the file to `f~`, and vim deletes `f~`.
3. **A draft is a state, not a list.** Chosen.

## How it works

A call edits what is shown, directly, with its plain POSIX effect. For each object touched, the draft keeps the face
before and the face now, and the object shows that face whatever arrives meanwhile. Sealing compares the two and writes
the operations.

There is one special step. When a [new](identity.md) file is put under a name that another file has, or that the same user vacated in the
last 2 seconds, the *inode* moves and the *object* stays. The object at that name gets a new version; if its old
content lives on as a backup, that becomes a new object. Every sequence that we know of is an instance of that, and a
temporary file that came and went leaves no operation at all.

## Timing

| The draft has | It is sealed |
|---|---|
| a vacated name | 2 s after the last one was vacated |
| a finished save, and only names that it has vacated itself | after 250 ms |
| a new file | after 250 ms, so that a temporary file can vanish first |
| content of a file that is still open | never: that part stays behind, and the rest goes within 2 s |
| a directory, or anything else | at once |

Time comes from the leader's marks on the site log, so all nodes agree and wall clocks do not matter. [Stopwatch](stopwatch.md) says what stalls do to it.

## Freezing a draft's own objects was not enough

We believed that no other site's change could come between the steps of a save, because the draft freezes every object that it
touches. Two changes to *other* objects got through.

- **A different file that wants the same name** landed in the 12 ms between AutoCad's two renames. The second rename found the name
  taken, so it was no refill, and the first went into the log as a true move. A concurrent save followed the drawing to `.bak`.
  The promise checker found that once in 78 seeds. The simulator had the case all along, but its check gave up as soon as any
  entry arrived. Held to "the name stays vacant", it fails within the first few hundred seeds.
- **A file renamed over a frozen one** left its old name at once, and its bytes were shown nowhere until the draft was sealed. They
  could be this site's own save. We had listed that as a cost and narrowed the simulator's check to allow it, which was wrong: it is a promise.

We could have taught each refilling call (rename, create, open and truncate) to look past a newcomer, but an exclusive create would
still fail. Instead the other file *joins the draft*, frozen as it was (`local/defer.rs`). One mechanism covers both cases, and
sealing, waiting and keeping bytes needed no change. Both checks are strict again.

## Costs that we accept

- A draft hides other sites' changes to its own objects until it is sealed: normally 2 s, but for as long as a program
  keeps a file open after a close-save without `fsync`.
- Another site's file that comes to a vacated name waits for the draft too, up to 2 s.
- Renaming any file waits the 2 s, because `mv drawing drawing.bak` looks just the same.
- A file that was created and never saved is dropped if its node dies, rather than sealed as an empty file.

## Inode numbers

They are a site's own, and go with the inode, so they behave as POSIX says through any replacement. A version from
another site gets a new number, exactly as if it had been renamed into place. The kernel caches pages by that number, so
an open handle keeps its version with no further machinery.
