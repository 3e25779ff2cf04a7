# The console acts on what it showed

## The problem

A tester used the console of 0ec16ca0 in Chromium, on an office of three nodes, a second office and a vessel, and found twelve faults. The first six lost work or
answered wrongly. Most had one cause: the page kept a second, poorer copy of something that it showed. It remembered only the conflicts that it had drawn,
went back by an old wish and not by the fields, and computed the headline apart from the table.

Each test is a scene of `tools/e2e/tests/browser.py`, started from `fleet/console.rs`.

| | Fault | Now | Scene |
|---|---|---|---|
| 1 | "Select all" replaced a further save in a row that was not drawn, or whose folder had been renamed | The page notes every match that it counts, and knows a conflict again by its path, its place or its inode | `undrawn` |
| 2 | "Go back" ignored a filter that was typed after the preview | Typing drops the preview. The button reads the fields again, and the question names the filter | `filtered` |
| 3 | A refused restore was called half done after a restart | A job's note goes when the job ends, unless it failed while the node was stopping. The words no longer say to do it again unseen | `refused`, `after_refusal`, `broken_off` |
| 4 | "Last contact" was too early on a node that had been down | Nodes compare their notes | `last_contact` |
| 5 | "Nothing to do" beside a row with 8 MB to send | `standing` gives both the row and the headline | `others_backlog` |
| 6 | With no majority the page said that the node did not answer | Its eight seconds count from the last answer to any request | `no_majority` |
| 7 | A deleted folder was not listed if a file had its name, and a restored one stayed listed | `restore` brings it back beside the file. `remainder.rs` asks the restore's own choice what is left | `namesakes` |
| 8 | The search missed a copy's name, `user 7001`, and paths with `\` or a leading `/` | It reads every path and person that an entry shows | `kinds` |
| 9 | "Next page" stayed at the foot. A date field with the focus stopped all updates | A new address begins at the top. A page is redrawn around the field that has the focus | `undrawn`, `filtered` |
| 10 | A key that fits in no header removed the sign-in form | It is made to fit, and the node refuses it | `foreign_key` |
| 11 | A settled conflict stayed selected, and the bar offered every choice | The selection is checked against the list at each refresh, and holds each conflict's choices | `kinds` |
| 12 | A cut headline, weak legends, "1000 KB", and no *tentative* in a history | Each is mended. Only the current version has a state, the one that the Files page gives | `legible`, `refused` |

An `attribute-attribute` entry shows the values. One whose "Do it after all" deletes a file shows that file, and `move-replace` says that the move is a conflict of its own.

## Options

None was timed.

**Knowing a conflict again (1).**
- *By path*, as before: a renamed folder defeats it. *By inode alone*: a save that replaces the file may have another.
- *Accept only the ids that were there when the page opened.* That is safe, but each conflict that a catch-up brings would need "I have looked".
- *By three keys* was taken. A conflict with no known key is new, and any other needs an accepted id. To slip through, its folder, its name and its inode must all change
  between two lists. The whole list is fetched when the search or the total changes, and at each refresh while something is selected. The node reads all conflicts for each page anyway.

**Last contact (4).**
- *A row in the site's log* would be a write every few seconds for ever, and needs a level.
- *Asking the gateway* fails when the node that was down becomes the gateway.
- *Asking the neighbours* was taken. A majority was up when the link went, so any later majority has a node that saw it. An older release answers with something that does not decode, and is ignored.

**A failed job (3).** To remove the note on every error would hide a restore that SIGTERM cut short, since that fails too.

## Limits

- Another site's own word is up to 20 s old, so at an office that is not the primary the row and the headline can both be that late.
- A node whose clock is set back takes its contacts for more recent by that much, and passes that on.
- The search does not read an entry's sentence. Its words are in nearly every entry, and "Select all" follows a search.
- A history page compares at most 20,000 deleted things at each refresh. A larger directory stays listed after its restore, which then brings back nothing.
- An engineer still cannot sign in: the only key is root's.

## What has been run

In Chromium, on a build without optimisation and a crowded machine. **Each pass is a single run.**

- **Passed:** the ten new tests, whose scenes are in the table above, and the older scenes `changed`, `deleted`, `double_click`, `paused` and `stranger`.
  `undrawn`, `filtered`, `others_backlog`, `no_majority`, `foreign_key`, `legible` and `changed` ran before the last change to `remainder.rs`.
- **Failed at first, by a fault of the product:** `namesakes`. A restored folder was listed again once a file was deleted from it. `has_left_again` covers that delete both as a draft
  and in the log. Which of the two it was has not been established.
- **Failed at first, by mistakes in the new tests:** `refused` expected another refusal's words, `kinds` misused `listing`, and `last_contact` could not parse an hour of one digit.
- **No verdict:** `so_is_one_whose_node_was_told_to_stop`, which is `broken_off` after SIGTERM. It was ended after five minutes, in its last scene. So nothing has yet shown that `is_stopping` keeps a job's note.

## What is left to do

1. Run all of `console::` on an ordinary build. Not run at all: `work`, `absent`, `cut_off`, `reload`, `crowd`, `backlog`, `broken_off` after SIGKILL, and the test of the port.
2. Run the new tests with `HAWSER_BIN` set to 0ec16ca0, to show that each failed before. `kinds` needs a later build, for level 5. Then repeat them 20 times.
3. Run `make lint`, and the unit tests of `hawser-node`. Only `cargo fmt` has run to its end.
4. Run the stories about restoring, since `Restorer::enter` now shares its choice with `remainder.rs`, and a file no longer stops the restore of a directory of its name.
5. Run `last-contact-is-early-after-restart`, `people::`, and a site whose nodes have two releases, for `Question::LastContacts`.
6. Have the change to `broken_off` judged, in `test-changes.md`.
