# Changes to what tests demand, since db3f671

Each was read by somebody who had not written it, to see whether the test is as strict as it was. They are named by their commits' titles, shortened.

| Change | Verdict |
|---|---|
| The simulator's POSIX check allows the closing of bytes that were saved over in private (b6cf2d5) | Accepted. It allows one exact mode, which is narrower, and only on the same bytes in another version. It takes *concealed* from the rows under test, so this check would not see a wrong mark. |
| A disk that has run apart is marked, and its log does not stop (fbead82) | Accepted, with an addition. The old tests also implied that such a disk never serves again, which no test then demanded. `recovery/outdated-disk-serves-after-restart.sh` now does, and holds. |
| The reference gives a save on a forgotten version its twin's attributes (5444fc1) | Accepted. The rule changed in both, and the comparison is still exact. |
| `import-misses-zeroed-end-of-archive.sh` also imports sound archives (311a122) | Stricter |
| The drawing is back after a crash in a save that had made it anew (simulator) | Accepted. It demanded the bug, and still compares the whole listing. |
| A kill may undo a save by delete and create (`crashes.rs`) | **Refused at first:** any earlier delete could have come back, however many kills it had outlived. Accepted once a delete that has outlived one must stand. |
| The simulator's users pass on what they removed | Accepted. They do as a node does, and the checks are as they were. |
| The checker ends a takeover only when each site has a commit of the winner's | Accepted. That is when its comment said that it ends. No handover can run meanwhile, and so none lengthens the excuse. |
| A token is void once its whole site has restarted (`trust.rs`) | **Not as strict, and accepted as a cost.** The test demanded that an unused token outlive a restart, which cannot hold beside "a token works once" after a restore. It now demands the refusal, and still that a token works once at another node. |
| The site log's tests damage two words | Accepted. One is now mended, so two are needed to reach the same code. |
| The simulator follows the origins that a primary adds | Stricter |
| The simulator lets a draft in doubt stay until the links are up | Accepted. None may be left in the end, and the stories that force the old sealing keep their exact outcomes. |
| The checker excuses a torn file after a refused write only if the file was new | Stricter |
| The audit's judge lets a failed save by delete and create have deleted one version | **Refused at first:** it excused the loss of any later version too. The delete is now recorded by itself, and excuses only what it could see. |
| `scripts/run-tests` syncs the build before the first test | Accepted. No limit, workload or fault changes; the build's own writes were never part of the test. |
| `import-opens-what-precedes-its-directory.sh` begins with a run that was broken off | Stricter |
| The audit excuses only what the delete of a failed save could see (6175fcd) | **Refused at first:** the excuse is narrower, but a delete that failed no longer failed its save, and nothing judged it. P6 now judges the delete itself, which a second reader found stricter. |
| The simulator demands that a forgotten file outlives its move (8ea58c8) | Stricter. The story demanded the bug, and still compares the whole listing. The reference's rule changed with the tree's, and the comparison is still exact. |
| The simulator lets a vacancy expire when drafts are reviewed (1b7e550) | Accepted. That command seals, as the two that it is listed with do. |
| `restore-since-goes-by-arrival.sh` also rebuilds and resets sites (7c47e56) | Stricter |
| The audit's runs of upkeep, of sick nodes, of editors and of rarer calls | Accepted. They add kinds of run. The one excuse that they add, for alarms after a restore, begins only after the old runs have ended. |
| A retired site refuses saves once it has been told (ed82079) | Accepted, as the cost of a fix: the checker demanded that it confirm them. `EROFS`, the alarm and an empty new file pass only at a site that has been retired. The fleet test demands the same of the rescue. |
| The alarm in a retired site's log (1a8bc4c) | Accepted. One text, at that site alone. The audit now also demands the refusal. |
| The simulator's excuse for versions that come back is narrowed to its causes (6a98b23) | Stricter after a restore or a discard. It adds one case: what a version had replaced may return when that version's last bytes are lost. `doubt` still covers `restored-site-repeats-unheard-draft`. |
| A draft that is renamed after a restore leaves its old name (ca2f3b3) | Accepted. It demanded the bug, and still compares the whole listing. |
| The stolen primary's script follows the recipe, and tries the thief (edba8aa) | Stricter. It demands another command, but now also that the thief is shut out. |
| The bad sector is in one pack, of fixed bytes (ec569cb) | Accepted. The fault is smaller than in that script's first form, which gave it to every pack. Its demands are the same. |
| The checker judges a shared document for lost saves after a save came apart (e11c6d3) | Stricter. Its excuse for a full disk still covers `slow-editor-of-reclaimed-version-leaves-no-copy`. |
| The checker accepts a restored site's edit of a forgotten document in `Recovered/` (6367729) | **Not as strict, and accepted because the check was wrong.** `docs/conflicts.md` gave that outcome before db3f671. It needs a save that came apart, forgetting, and a restore of that site, and the bytes must be there. |
| The audit's temporary files have the process in their names | Two editors chose one name in seed 703. Nothing that is judged has changed. |
| The audit records what a slow save has renamed to the backup's name | Accepted. It adds one narrow excuse: that very version, if the save then failed. A rival's rename in between could have the wrong one excused. |
| The checker counts a slow save that keeps no backup as a delete (054910b) | Stricter than at db3f671, but **less strict than e11c6d3**, after a failing run. It hides `slow-editor-of-reclaimed-version-leaves-no-copy`, also on a disk with room, and should go when that is fixed. |
| The checker knows that a disaster also kills the node that it loses | **One outcome is added, after a failing run, and accepted because the check was wrong.** A call on any other node that it kills may already fail in any way. This allows only `EPERM`, at that site, during the disaster. In the record the read overlaps the kill. |
| `bad-sector-stops-node.sh` is quiet for up to 8 s after each save while it waits for a sweep | The script was wrong, and is as strict as before. On a disk with over a quarter free, sweeps spare a pack that was written within the retention, and its own saves kept the pack young. It failed 25 of 25 runs there, 24 of them with a shorter deadline, and now passes 20 of 20. |
| The simulator takes the first of a site's sealed authorities (23688f4) | Accepted. The function was renamed and returns a list. The simulator asks only whether there is one, as before. |
| The simulator's POSIX model expects `Withhold` to change no name or byte (e712278) | Accepted. It is a new call, and the model demands that it shows nowhere. The simulator did not make that call then, so this tested nothing. |
| The simulator allows a copy of the version that a slow editor had removed unseen (277f8f7, 6504bfb) | **One outcome is added, after failing runs, and accepted because the check was wrong.** P4 demands that copy. It must be one new file, equal to that very version, in that directory. It counts as concurrent only if the version was another site's. |
| The simulator takes no delete of an unlogged file for the settling of a conflict (336aec5) | **Less strict, after a failing run, and accepted because the check was wrong.** No other site knew that file, and the copy was deleted by somebody who saw it. It asks the rows under test whether the file was logged. |
| The simulator lets a delete give way once a takeover has reordered its file's commits (bcd43b6) | **Less strict, after a failing run, and accepted because the check was wrong.** `docs/fleet.md` says that a takeover cannot keep the places of later commits. It excuses only that file's bytes, and only at the next settling. |
| The checker knows what a stop leaves of a file that is being written (001d275) | **Two outcomes are added, after a failing run, and accepted because the check was wrong.** `docs/semantics.md` gave both before. Half a new file passes only if a clean stop broke off its `write`, and half an editor's file only as a copy. Each has a test that the nearest guilty history fails. |
| The tests of a damaged site log take its mirror away too | Accepted. The fault is larger, so that they reach the same code, and no assertion has changed. |
| The audit lets a secret show if the writes that covered it went with their node (9e41f92) | **Refused at first:** it also excused a node that went down after the file was opened up. Accepted once the node must have been stopped, removed or restarted before that. |
| A disk that is to fail a sync waits for one that has something to write (b3fb273) | Accepted. The fault could be used up without failing anything, and the script was then not tried. It still fails exactly one sync. |
| The simulator's users say which file they renamed away (9895f17) | Accepted. They do as a node does, and no check has changed. |
| The simulator follows a slow editor's unseen version into a revived directory (1c5c920) | Accepted. It finds the same version by its id, wherever it was. |
| The simulator stalls nodes and retires living sites (f6f1d7c) | Stricter. The old seeds keep their histories. Only a site that has been retired is left out of a check. |
| `each-large-fork-slows-site.sh` measures the node's work, and not another user's wait (b2e2bb8) | **Refused at first:** its limit had gone from twice a plain file's time to three times. Accepted with the old factor. It takes the least of three rounds, against a file with the same attributes, and adds a limit on bytes written. The old program fails every limit. |
| The same, as it was merged, against 9e4d292. A second check, by reading only | **The original case is less strict than it was.** Its limit is still twice the baseline and 10 ms, but the baseline is now a file with 120 KB of attributes, not a plain one: by the author's figures 30 to 50 ms, where one run of the old script allowed 24. It counts the node's processor time, so a wait that uses none goes unseen, and the least of three rounds hides a cost that comes only now and then. The limits on bytes and the case of distinct attributes are additions. After the first check they were loosened, from 2 to 3 times for bytes and from 6 to 10 times for that case's time. **It should still fail on the old code,** which rewrites every fork at every save, so in every round. The author measured 773 ms and 31.8 MB there, where the present limits would be 60 ms and 4.2 MB. That run, on which "fails every limit" above rests, was of the earlier script. This check did not repeat it. |
| The simulator finds a copy's original where names fold, and one that is itself a copy (8013c52, 020ea81) | Accepted. It had taken the wrong file for the one that was kept. It demands the same of the right one. |
| The simulator knows who gets a backup of bytes that are withheld from their owner | **One outcome is added, and accepted as the cost of a fix.** Only the same concealed bytes, closed to group and others, may go to root or to whoever saved them. |
| The simulator knows that a colleague's save may carry another site's unseen work | **Less strict, after a failing run, and accepted because the check was wrong.** `docs/conflicts.md` says that such work is new to the editor too. It needs another site's later version of that very file. |
| The checker judges a slow save though it keeps no backup, or meets a full disk | Stricter. The excuse of 054910b has gone. |
| The simulator follows the hold on a version that a program removes unseen | Accepted. The rule changed, and the model with it, in one commit. It allows one copy for each removal, of that very version, which may be closed to all but its owner. This check allows the copy and does not demand it: scripts and the audit do. |
| The simulator counts an editor as stale that has missed another site's save under a colleague's | Accepted, for the same reason as the colleague's save above. That copy is not needless. |
| The simulator expects no closed mode where it compares only bytes (05cc04a) | Accepted. It takes an allowance away where no mode is compared. |
| The audit knows that a clean stop sets an unfinished rewrite aside (6d9b6ee) | **One outcome is added, after a failing run, and accepted because the check was wrong.** It passes one copy for each failed call that met a stop, with that call's bytes. |
| The simulator takes a confined version for a concealed one (f90d6b7) | Accepted. It is a new mark, and gets the same narrow allowance for a closed mode. |
| The simulator allows that copy after a directory has been replaced (4e62ad4) | Accepted, though it was not announced or made a commit of its own. It is still one copy of the very version that the same user removed unseen, but may now be in any directory, and follow a delete. |

Since a second reading found the new `each-large-fork-slows-site.sh` less strict than the old, the old one is back, unchanged. It passed 40 runs of 40 on a busy machine. The new one stays beside it, as `each-large-fork-adds-work.sh`.

## Older changes that had no verdict

Read at db4aeda, by somebody who had written none of them.

| Change | Verdict |
|---|---|
| The audit's Samba clients have the true clock (7f0fb5a) | Accepted. Only `smbclient` leaves the clock that jumps, which it took for its own timeout. The node and `smbd` keep it, and the judge is as it was. |
| The audit's runs of backups have no faults of links (3b35fab) | **Less strict, and undone.** The run was wrong, since a change of nodes healed a cut that the judge counted on. But the cure took a fault away. The two now take turns at a site, and the cuts are back. |
| The audit keeps the calls of a client that is started again (b92343e) | Stricter. Earlier calls were overwritten, and so not judged. A finale after which no tree was read now fails. |
| The audit knows that `swap-node` and `shrink` remove a node (36f0e20) | **One excuse is wider, and accepted because the check was wrong.** Unsaved writes go with a removed node, as they did for `replace-node`. The excuse begins with the fault, which is up to one command before the removal. |
| A test of transfers ignores the answer (986eed8) | **Less strict, and since restored.** The old error had gone from the code, but the test then accepted any answer and compared only two numbers. Since 11c8d10 `the_state_of_a_log_that_does_not_prevail_is_not_adopted` demands the exact error, and that neither site has changed at all. |
| The test of deltas stops the vessel instead of cutting it off (fa772c0) | **Less strict, and the old check was not wrong.** It had shown that a site which hears of a temporary file by itself fetches the changed chunks whole. Since 11c8d10 a long cut has the old limit of 200 KB again, and a connected site has 4 MiB of the file's 20. P40 allows that: it costs time, and no answer is wrong. A short cut has not been put back, since whether it meets the old limit depends on timing. At db4aeda six saves across one cost 22 KB each, and of six to a connected site one cost 2 MB. |
| The simulator lets any object that is held back be committed at a place that it has left (54f9e07) | Accepted. The condition is wider, but the old one was the very function that status called, and so could not disagree with it. What judges is the reference's own list of places that commits had given, and that now goes by version instead of by line. |
| The simulator leaves older versions out of the incoming totals (070c708) | **Less strict, and since restored.** The old sum was wrong, since those are not incoming. But nothing then limited which older versions a site might want. `indexes_agree` now demands that each is the fallback of a head whose bytes are not stored. |
| The tests of full disks empty a filler before they remove it (f8ab21d) | **It could have hidden a refused save, and no longer can.** The two tests that had failed remove it plainly again, wait for `statvfs` alone, and save once. The others assert that the room is back, and save once. [The first failure](full-disk.md#room-that-had-not-been-made) is still unexplained. |

## Since db4aeda

| Change | Verdict |
|---|---|
| The audit's runs of backups cut sites off again (6eea4fc) | Stricter |
| The audit knows that a duplicate keeps the writes of a refused `close` (8337139) | **One outcome is added, after a failing run, and accepted because the check was wrong.** `docs/semantics.md` says that another descriptor keeps them. It needs that way of saving, `ENOSPC`, an answer of `unsaved` and the writer's site, and two planted faults show its edges. It lasts until the next save begins, also past a restart of the writer's node. |
| The simulator finds the original of a copy whose name has been shortened (f61dc22) | Accepted, after a failing run, because the check was wrong. It had taken another copy for the side that a delete keeps, or none. It now goes by the hash in the name, and demands the same of the right side. The scripts that replay histories find them among the fixed ones too. |
| The simulator's reference knows `SavedAt` and `CopiedBack` (9819062) | Accepted. They change nothing that is shown, and no check has changed. The simulator never makes the copies that they lead to, so only scripts and the audit try those. |
| The simulator's reference shows the greater of two merged values of an attribute (b81a6d3) | Accepted. [The rule changed](bugs/merged-file-regains-removed-attribute.md) in both, `docs/conflicts.md` says so, and it still demands one exact value. |
| The audit excuses a refusal only while the disk is full (6132224) | Stricter |
| The simulator knows a move that is skipped as it is sealed (7c21d8c) | **Less strict, after a failing run, and accepted because the check was wrong.** A rename of an unchanged version was never a save for this check, which told it by the new place. It now also does if the call ends a draft and leaves that very file where it was. It does not look for the other site's move. |
| The simulator takes a version for concealed by its own permissions only if those have changed (2e280c8) | Accepted, as the cost of a fix. Saves over private files now carry that mark, and the allowance for a closed mode would have spread to all of them. It is still wider than at db4aeda, by the files whose permissions have changed. |
| The simulator's reference knows `SetAccess` (338af32) | Accepted, though it is no commit of its own. No check has changed. The reference calls the same `changes_for` as the tree, so it would not see a mistake in that: only its unit test and the scripts would. |
| The simulator lets a kept version give way to a private save over it (aa5047f) | **Less strict, after a failing run, and accepted because the check was wrong.** Somebody who had seen those bytes had replaced them, which P1 allows, and `withheld-version-escapes.sh` demands that this very `resolve` succeeds and does not open them up. The outcome is old, but `docs/conflicts.md` gave it only afterwards. It asks the rows under test whether the version is withheld. |
| `replays` takes the whole name of a history (1c46663) | Accepted. The same histories are replayed. |
| The checker knows that a stop sets half a patch aside (1615510) | **One outcome is added, after a failing run, and accepted because the check was wrong.** `docs/semantics.md` gave it before, for any rewrite. It needs a write that lost its mount, and passes only as a copy that is not empty. The nearest guilty histories have a test. |
| The simulator knows that a change may wait for a copy that is still a draft (514569a) | **Less strict, after a failing run, and accepted because the check was wrong.** It said that nothing had changed, where another site's change was waiting for that copy's lock. It passes a refusal, which destroys nothing, and still demands that the resolution succeeds once all has come through. |
| `commands-drop-saves-of-open-files.sh` lets `restore` refuse a file that has unsaved writes (1fb20ab) | After a run that could not be tried: another fix had made `restore` refuse. Judged right, but not quite as strict. As that reader asked, it now requires the refusal, and that the restore works after the close. |
| `busy-node-strands-program-in-moved-directory.sh` waits for its writers, and then for `..` (e1ea79d) | Judged looser than its finder's, with 30 s for about 3. It now allows 5 s, as that reader asked. |
| `removed-pipe-goes-stale.sh` gives its set-up 600 s; `failed-index-rebuild-deletes-all-packs.sh` waits for any table; `restore-since-undoes-database-commits.sh` lets the restore report a log that it left out; Samba's scripts share a client | Each was judged as strict as its finder's. |
| The unit test of `node_ids.rs` (4034cf1) | Accepted. It loses only assertions on fields that are gone. |
| The simulator's users release a merged file's former number when they save under another | Accepted: as strict as before. No check has changed. The tree used to renumber the hold for them, which [was wrong for real handles](bugs/merged-files-fsync-stays-at-home.md). It is one more call, in the rare histories that do this, and the copy on which all drafts are sealed makes it too. |

## The simulator's tests of saves, in 11c8d10

Judged by somebody who had written none of it. That commit changed or removed nine tests in `tools/sim/tests/all/saves.rs`, seven of them so that they demanded less.
All nine were run in their old form at 4be6a3e: five passed, and four failed.

Most went with the code that [withdrew repeated drafts](lost-saves.md#withdrawing-has-gone), which had lost saves. That was a cause then. It ended when drafts came to be
[held in doubt](lost-saves.md#drafts-in-doubt), and the tests were not put back.

| Old test | What became of it | Old form today | Verdict |
|---|---|---|---|
| `a_backup_taken_in_the_middle_of_a_save_leaves_one_drawing…` | Demanded an empty copy in some cases | Passes | **Less strict, and restored** as `…leaves_no_empty_copy`. The present test forces the sealing, and stays. |
| `a_new_file_that_was_a_draft_on_a_backup_does_not_return…` | Demanded that it returns | Passes | **It demanded a bug, and had been restored** as `…stays_deleted`. |
| `a_draft_on_a_backup_that_was_saved_over_at_once_leaves_no_copy` | Allowed one copy | Passes | **Less strict, and restored.** The test that allows a copy forces the sealing, and stays. |
| `nor_does_one_whose_later_renames_come_back_one_by_one` | Removed | Passes | **Restored.** |
| `a_save_that_was_sealed_twice_stays_withdrawn…` | Removed | Passes | **Restored** as `a_save_on_a_backup_is_not_made_twice…`. |
| `a_rename_on_a_backup_that_was_renamed_again…` | Demanded a record | Fails, with a needless record | **Less strict, and restored but for one order.** See below. |
| `a_rename_on_a_backup_does_not_bring_back_a_file…` | Demanded that it comes back | Fails in 18 of 72 cases: the file is back | **The same.** The other 54 are back unchanged. |
| `a_save_stays_in_sight_when_another_site_renames_it_over…` | Renamed a conflict copy instead of a plain file | Fails by one name | **A case was lost, and is restored** as `a_plain_file_stays_in_sight…`. While the file is open the other now shows as a conflict copy, and no longer under its old name. It is still in sight, and the end is the same. |
| `a_draft_that_is_renamed_after_a_restore_is_not_withdrawn…` | Renamed | Fails | Accepted. It demanded both names, which was a bug, and ca2f3b3 has its verdict above. |

The order that fails is the one in which the restored site first reaches a primary that has not heard of the change. Those tests were right, and the product has become worse there:
it is the open bug `restored-site-leaves-needless-copy`. Until that is fixed, `reminded` has the site first meet one that has heard, and the same outcome is demanded.

**"Is not made twice" became "leaves at most a copy": refused.** That narrowed a promise to fit the code. `docs/promises.md` has the old words again, and names the bug that breaks them.
The checker still lets that one copy pass, which is less strict than before 11c8d10, and should end with the same fix.

## Known issues that did not show at 0e48e28

A review counted seven, and no list of them was kept. So the 29 scripts that are still open, and the nine that were fixed since 7106f08, were each played once against
an unoptimised build of 0e48e28, on a busy machine. Ten held, so the count was not reproduced.

| At 0e48e28 | Scripts |
|---|---|
| Held, and showed at 4be6a3e. `docs/known-issues.md` says so of each | `renumbering-beside-editor-makes-needless-copy`, `write-through-own-link-makes-needless-copy`, `samba-delete-of-renumbered-name-does-nothing`, `restored-site-leaves-needless-copy`, `one-site-makes-needless-copy`, `simulator-misjudges-rare-histories` |
| Held, and since fixed | `restore-overwrites-running-program`, `program-starts-beside-writer-on-another-node`, and both `restore-leaves-out-log-*` |
| Could not be tried, so nothing is known | `restart-beside-twins-gives-up-save`, `wait-at-primarys-twin-strands-save`, `delivered-save-undoes-later-delete`, `first-save-through-duplicate-loses-its-name`, `many-leased-reads-stop-all-reads` |
| Showed | The other 23. `sqlite-gives-up-behind-long-turn` did so with another error, `no such table`. |

The two that replay histories were judged by the simulator of 0e48e28, whose checks were not today's.

## From 7106f08 to 00960be

Every test, script, check and audit file that was changed, moved or removed was read, by somebody who had written none of the changes. **The next reader begins at 00960be.**

| Change | Verdict |
|---|---|
| Paths, imports and names that follow the new layout, the known issues' new page, `codec::LABEL` and new arguments | As strict. In most reproductions only a comment changed. The four source files that are gone had no tests. |
| `make lint`, and packages by task (0c0f141) | Stricter. `make test` runs all that it did, and two more checks. |
| The outage test restores its backup in place (011d2cb) | Accepted. No assertion has changed, and a copy at another path has its own test. |
| Three scripts hide their programs from the node (76d7be2) | **A case was lost, and is restored.** They needed it to keep trying hidden calls. But two of them no longer tried an ordinary program on a root node without `CAP_SYS_PTRACE`, which is what 1a234fe mended. Each has a twin that does, `…-in-sight.sh`. The third's node cannot look at the program either way. |
| Nine names leave `known-failures`, and `hidden-append-by-flag-is-misplaced` comes | Stricter. The new one is what is left of a bug that was listed, whose script must now hold. |
| The checker accepts the alarm `behind` (33305e0) | As strict. One alarm became two, with the same cause. |
| The checker accepts the alarm `disk-full` (1e387dd) | **One outcome is added, and accepted as the cost of a fix,** though it was no commit of its own. It needs a full disk. Neither alarm had a guilty history among the checker's tests, and both now have. |
| The audit's runs on a bad network (9852d50) | **Less strict, and undone.** As a seventh kind in the rotation they made each of the other six rarer, and changed which a seed gets. They are now a further run. Only there does a `wipe` wait for the name server. |
| The lab's names, MTU, jitter and schedules (9852d50) | As strict. A link without them draws the same dice, and delivers as it did. |
| `interface.rs` expects `all_committed` (43f1d58) | Stricter |
| New scenes in the browser, a new path for the stranger, and new cases in tests of the lab, of rejoining and of conflict names | Stricter |
| The unit tests of what a full disk gives up (1e387dd) | As strict. The same inputs give the same numbers. |
| `lib.sh` passes options to the lab, and `smb.py` takes share modes | As strict. The defaults are the old values. |
| `make check`, and `scripts/run-tests` in phases (933596b) | As strict. `make test` still runs every program and script, the checker alone, and fails if any does. Only `--quick` skips any. |
| Two of the bugs that `scripts/break-rules` plants (933596b) | Accepted. Neither matched the code any longer. One follows a new name, and the other breaks the rule that replaced its own in 338af32. They were not planted for this reading. |
| The survey of kept data goes by who `kept` a version (00960be) | Accepted, after a failing run. `docs/history.md` now gives that site in that field. The recorded lists are unchanged, and are compared as before. The survey does not judge such a version's saver. |
| Reproductions that were taken in, against their finders' originals | As strict. Most are the same byte for byte. Three scripts and two mocks were changed for the lint alone. |
| Older reproductions, against the same | As strict or stricter. They share `lib.sh` now. `readme-vessel-cannot-grow.sh` and `address-cannot-be-changed.sh` wait up to 60 s for a node to start where they slept for 3, which neither judges. |

**The promises.** No wording in `docs/promises.md` was narrowed in those commits. P32 is wider, and the marks that went are of scripts that must now hold.
But P34 has become narrower in effect, and did not say so: a protected version keeps its room for a week, so a user's delete may free nothing. It now says that this was given up for P32.

## With missing versions, from 8926305 to 211c911

| Change | Verdict |
|---|---|
| `stopping-before-retiring-loses-history.sh` accepts a refusal (bb8058c) | **Less strict, and undone.** It demanded that the command work. The script of 7106f08 holds unedited, and the refusal has a script of its own. |
| Two scripts retire with `--lose-history` (57c1b11) | Stricter. A refusal used to pass them, and now fails the run. |
| The simulator takes a save for stale if it sets aside what was there (e87fbab) | **One outcome is added, and accepted.** The version that a caller had read may give way to that caller's own save, as P1 allows, and only in a call that keeps the unread file as a copy. So that known issue was closed by mending the check, and not the product. |
| A stand-in, and a second record (c8db70b) | As strict. Both listings are still compared whole. The stand-in is newer than what was demanded, and the second record is under the name that the missing version will have. |
| `verify` finds a lost file behind a cut (295c088) | Accepted, with a loss. It now also demands the report of damage that cannot be repaired. The repair is still demanded, but may be the background's, and "all repaired" is not read here. |
| `break-rules` breaks the search in place of the vote (be15e9a) | Accepted. The vote is gone, and `misses_the_same` demands what the new break removes. It was not planted for this reading. |
| The simulator's checks (8926305) | Stricter on the whole: what is missing must equal the reference, be asked for, and be shown once it turns up. An overwritten version may now show as a stand-in. That excuse asks the rows under test, but what they call missing is compared with the reference. |
| `tests/recipes` retires with `--lose-history` (8926305) | **Less strict, and undone.** It hid that the recipes of 7106f08 had stopped working. |
| The checker's finale does likewise (8926305) | Accepted. It retires a site that is cut off while users save over files there, so a refusal is right. |
## The simulator and unread work

Read by somebody who had written neither.

| Change | Verdict |
|---|---|
| Three facts about merged and replaced files (3f0ae72) | Accepted. Each admits one more outcome, which the manual allows. A held file's bytes may be published only if another site has finished the same. A version that a rename gave another id is unlinked with that. A copy is excused if another site's file has had the name since. |
| `is_blind` in the simulator's users | Stricter: a save with nothing loaded must leave a record. The check believes that flag, so only scripts show that the mount sets it rightly. |

## From 00960be on

Read by somebody who had written none of these changes. Those of the two sections above were not judged again.

| Change | Verdict |
|---|---|
| The simulator knows the sticky rule (e6326b2) | **It admitted two outcomes where the manual has one, and is tightened.** A file that replaces another user's there may not just be a new file: it must be one. |
| A file's state is read from its field (9bbd838) | Stricter. The word `committed` anywhere in the answer used to pass. |
| The console's link cell (0e427ab) | As strict on the state, which is still compared whole. The reason beneath it is new, and is not judged here. |
| A node on kept data is given time to answer (9eed225) | Accepted, after a failing run. The mount comes before the node serves, so that programs wait, and a command is then told that it is starting. One that never answers still fails, and no command is retried. |
| The simulator's tests run on all cores (b5131d7) | As strict. The inputs are drawn in the same order, and the lowest failing seed is reported. `make check` skips three more, and `make test` none. |
| The hash of the Windows rule (dacc21a) | Accepted. No release has stored names by that rule. The hash of 7106f08's rule is unchanged, and three pairs are added. |
| `make test` builds beside its tools, and plays one story for each core, beside the fleets (9c4404a and others) | As strict. Every step remains, and any failure fails it. |
| Eighteen names leave `known-failures`, and four come | The scripts of those that left are unchanged, but for a comment and what the section on missing versions tells. Two of the new names are what is left of directory locks, and two are new findings. |
| Two of the gate's messages are excepted from the schema (738dc85) | Accepted. They pass only between two processes of one program. |
| `break-rules` follows the code (dd38706) | As strict by reading. They were not planted. |
| New arguments and names in the tests of deltas and of fetching (543582e); more output from `paths.bash` and the simulator | As strict |
| The fetching tests' world has hubs in place of the ledger (9e3de84), and `handle_news` in place of `handle_ashore` | As strict. No assertion has changed. A version now has one id at all sites, as in a fleet. Roles go by round trips there, so measured rates rest on other tests. |
| Three messages between gateways are excepted from the schema (9e3de84) | Accepted, with the upgrade step that the changelog gives |
| The made table of soundings has a column of words (ee3cd19); one more way to save a patched file | As strict, and stricter |
| The simulator demands that a resting link has nothing urgent to send (22c52ef) | Stricter |
| A test of fresh saves waits for the cut link to end (ffc9bc3, 283bc1c) | Accepted. A save is fresh only after a link-up, and no assertion has changed. A cut that the link outlasts is not tried there. |
| Folders in the fetching tests' world, and a new argument in the deltas' tests | As strict |
| The site log's test machines take a batch at once (ac9eee9); `busy.bash` counts its saves | As strict |
| The tests of patches name their levels, and one gives more slack (ce4a743) | As strict by their assertions, which alone were read |
| The audit's runs of blackouts and of hubs | Stricter: they are further runs, and change no other seed's choices |
| On a bad network, the audit's `wipe` also waits for the links between sites | By the reader, so it is judged in the next section |

## From 8143a38 on, and what the readers before had left

Read by somebody who had written none of these changes. Nothing was compiled or planted for it.

| Change | Verdict |
|---|---|
| 0dd4c55, 7b4f596, f8131a4, d867270, c7fdc3b | No test has changed. The benchmark of drawings now waits for a cut link to end, so it does not measure a cut that the link outlasts. **The two changes to patches bring no test of their own.** f8131a4 mends a fleet test that had failed in 2 runs of 5, and left it as it was. |
| On a bad network, the audit's `wipe` waits for the links between sites (9550b32) | Accepted, with a loss. The lab's manual has the name server silent behind a cut, and an empty node remembers no address. The judge is unchanged, the wait is not excused as a fault, and no other lane takes both locks. It also keeps away cuts that would have spared the name server, so only the other kinds of run wipe a node beside a cut. |
| The audit's `retire-absent` uses one user's version that another replaces (1d8f34e) | Accepted. P32 lets a full disk give up root's own, and the newer file is still compared. The old hash is now read back through the mount, and that save's status is ignored: if it failed, only an empty version would be demanded. |
| The audit's judge knows the finales of hubs (a764e41) | As strict for the older kinds. In a run with `missing-version`, as with any restore, no alarm after the first finale is judged. |
| The sticky check (96cf4a7) | Stricter |
| A test of parcels sets the effort, where it gave timings (543582e, fdc4d89) | As strict. Each form and blob is still compared, in 28 steps for 5, with two makers and rests. Stepping down and up again is demanded of the gearbox. No unit test joins the two. |
| `paused-node-stays-behind-on-busy-site.sh` is new, and its wait is rewritten (cd23efe) | Accepted, and the bounds are the same. It counts the others' saves, which the remedy slows down, so it allows up to 300 s. **It does not show that P12 holds;** the audit judges that. |
| The longest rest for a node that is behind is 750 ms, from 150 (1b54be8) | Accepted. The test states the constant exactly, and [the journal](rounds.md#a-node-that-is-behind) has both figures. |
| The test of fresh saves no longer lets the fleet converge (5e48dd8) | **Less strict,** in a test that was seven minutes old. It does not show that the backlog which was passed arrives whole. The audit's runs end with that comparison. |
| The test of a long backlog has 0.5 Mbit/s for 0.1, and larger files (283bc1c) | As strict on the order. **But the workload was changed to avoid a fault of the product:** a full link of 0.1 Mbit/s counted as stalled. |
| Six flipped bits for nine, in a file that several threads read (eac58aa) | Slightly less strict. Each must still be found, and the list must equal that of `verify`. |
| `retiring-is-refused-with-nothing-to-lose.sh` ignores the status of `restore` (b33914c) | Less strict on the status. The bytes are still compared. |
| The tests of slices by time go with their code (8c90c3c); new arguments and messages (afdbb9d, 62f7533, ab26ee0); appends by programs in sight (d87886b) | As strict, and the last is stricter |
| `kill` in `lib.sh` signals only the script's own processes (81aa143) | As strict. Every call in the scripts was read: none names a group or a job, or uses `-s`, which it would not understand. Each script has a session of its own under `run`, and a lab's nodes are in it. A `kill -0` no longer takes a stranger for the program. **It does not cover** the `kill -0` inside `sh -c`, which sends nothing, or a program's own signals. That reused ids caused the failure is a guess, as its note says. |
| The test of stalls takes a queue's length (3ffb152) | As strict: the older cases pass none, as before. Three cases and a script at 0.1 Mbit/s are added, so the fault that 283bc1c avoided has a test. |
| Saves just before link-up (9c43ae0), and nodes of another release (1100922) | Stricter. They only add tests. |

The final `converge` that 5e48dd8 took from the test of fresh saves is back, and passes.

## From d6e5cd6 to ffea39c, and six that had been passed over

Read by somebody who had written none of these changes.

| Change | Verdict |
|---|---|
| f1063314 | No test has changed. P4, P33 and P38 are wider. P1 gains a sentence on saves whose bytes no site has, which adds a duty where those were given up. |
| 95efe206 | Stricter. It adds a fleet test and a simulator test. The latter has its control, three entries that are no backlog. |
| 529c972c | Stricter. It adds a script, and a test that counts rows and compares the whole listing's change times. |
| 32aa6ff0 | Stricter. Its tests and scripts are new, and the audit's blackouts are a further run. |
| 8cda9508 | Stricter. `stopping-before-retiring-loses-history.sh` and `tests/recipes` equal those of 7106f08 again. The new `stopping-without-a-wait-loses-history.sh` does not demand the refusal that its story names, only that the drawing survives, which is the promise. |
| 2cfa45b4 | As strict. One script gains an unmount at its end, and one is new. |
| db188143 | Stricter. The link is unshaped only after the last assertion about order. |
| 7465ac0b | Stricter. It adds a test and its control. They fake the upgrade by removing a mark, so no older program runs there. |
| 01792823 | No test has changed, **and it brings none.** The limit at which changes are refused is still 2 MiB. |
| 1f05fc6a, 90b46f89, 5f55a276, e219c7c8, ffea39cb | Documents only |

What the section before found lost has been put back, by this reader, so that is for the next to judge.

| Lost in | Now |
|---|---|
| b33914cf | `restore` must exit with 0 again. |
| eac58aaa | Nine flips again. One pack of that store is too short for nine in distinct chunks, so they are in three. |
| 9550b32a | A `wipe` waits only for the cuts that part its own site from the name server. All others overlap it again. |
| cd23efe2 | The script now demands P12 of the other nodes: a save returns while the node is frozen, and they never stand still for the audit's 20 s. A remedy can no longer pass by stopping the clock. **It still does not bound the woken node's own wait in seconds.** That depends on the machine, is a known issue, and is the audit's to judge. |

## From ffea39c on

Read by somebody who had written none of these changes. Every hunk that alters an existing test, script, check or rule was listed, with the names of all Rust tests before and after.
Commits that only add tests have no row. Nothing was compiled or planted for it. **The next reader begins at 901304eb.**

| Change | Verdict |
|---|---|
| 3117cb77 | Stricter. The schema's snapshots grow, and six exceptions go. The lines that they lose are of types between gateways, or between a node and its gate. |
| 38ccab47, c16f04da, and the exceptions in c9df1552 and 45d53f82 | Accepted. Six of the seven types only pass between peers, which refuse another release. `sitelog::Record` is stored, and the kept data is its test. |
| 626bb2fb | Stricter: a known failure must now hold. Each script gets its own copy of `flock`, so none has gates of several fleets watching one program. |
| c3f780d4 | Stricter: a known failure must now hold. |
| 82716dc5, b83efb4f, f93c981b, f4288b07 | As strict. The tests of patches follow new types, with the same bounds. `Hard` replaces `Hardest`, which is gone. |
| 30ea294b | Stricter in all four places, as the section before says. The audit's judge is unchanged, and its new locks are taken in one order. |
| d5b4498c | Stricter. The helper also compares owners, and lands what is wanted first. No expectation changes. |
| 1a10b472 | Stricter. The test had expected a loss: an open folder with a closed file. It now demands the modes that the user set, under which the file is as private. |
| 4635a61e, 0ae1c35d, 0b00d7f8 | As strict. Only fields and signatures change. |
| 252a1906 | **Less strict, with cause.** The simulator allows a copy if the name's holder descends from another site's version of another file than the one that the program read. P4 demands that copy, so the check was wrong. As with any stale editor, the rest of that history then counts as concurrent. The seed is kept. |
| af3440d2, ad90fee7 | As strict. The test of `OtherReleases` moves to `releases.rs`. The audit's run of upgrades is a further one, and changes no other seed's choices. `round` leaves it out. |
| accc432c | As strict. A loop becomes a function. `rm -f` is for data of format 2, which lacks that file. |
| cd09f5a6 | As strict. `expect` went with its code. Each row is now compared on several threads, and again afterwards. |
| c4aa5ef3 | Stricter by one case. The `clear` is needed for the overtaken read to happen at all. |
| 4841d661 | Accepted. The checker allows the new alarm `node-down` only where it allows `behind`: while a fault has disabled a node. |
| 5781f56f | Accepted, as a trade. Half of the checker's large documents are gzip files, whose bytes are all still hashed. An edit rewrites those whole, so **edits of a few ranges in a large file are half as frequent.** |
| c9df1552 | Accepted. The two tests of `laggards.rs` go with the slowing that they tested, and `paused-node-stays-behind-on-busy-site.sh` still demands its purpose. The ledger's `executed` counts outcomes too, so each `== 0` demands as much. The upgrade tests now rewrite the log in the old form, where they removed a mark, which is stricter. |
| 49301b43 | As strict. Refused calls no longer fill the log, so accepted ones do. It still demands that the log's start is purged. |
| c586de9d | As strict for all earlier seeds, which have no previews. **In the new seeds, a site that shows a preview is not compared with the reference,** and is believed about what it has landed. It is compared once its log has caught up. |
| 45d53f82 | As strict. The test of a sweep in turns moves, with the same 128 bytes of marks and the same assertions. |
| ae0ce0d6, 54769b87 | Accepted. A new script gets a disk of its own, of 3 GiB, since the manual promises whole packs only with room to spare. No assertion changes. |
| 1e27400b | Stricter. The audit gains `shift`, with a planted case. Wider seeds have more clients than before. |
| 0692395c | Stricter. The data of format 2 is made again, with drafts and an open file besides. |
| 59d0d70b, b40ba7e6 | **Slightly less strict,** in a test that was under an hour old. The made-up release's new operation is a value that today's program would misread, and no longer a variant that it cannot decode. So no test has an old site meet an entry that it cannot decode. |
| c9f5520a | As strict. Two tests of threads that stand by go with that code, which was newer than ffea39c. |
| 68ce82c8 | Stricter. It waits until reads do pass the gate, where it held without that. Its `assert` of the flag goes, which could only make it untried. |
| 06e585a7, 41094a6d | Stricter: a new range of seeds, and one more wait in a script. |
| ef5e5b07, 68d7a524, 1c12b088, f0736b05, f14c3073, 22a7138a, bb64b897 | They only add to lists and imports. Four new scripts are not linted. |
| 1d8bd878, c4005273 | Benchmarks only |
| 2820dd28 | Accepted. The checker's rule, as the promises state it, lets one copy pass for each file that a busy backup caught, and it took three logs for one. A site may now have three such copies, but each needs its own log's cause, which is stricter. Its test has both guilty cases. |
| 4b995b0a | By this reader, so it is for the next to judge. The audit gains runs of previews and of rescues. |
| be49e4ef | By this reader. A new script is a known failure, and fails at ffea39c too. |
| 76d8a95f, 64955da5 | Stricter: more cases, beside the old ones. |
| ee6585b8 | As strict. A lab of over 24 machines delivers its packets on several threads. |
| ceaaa561 | As strict. The test's first wait follows the manual's new rule: exactly two links, and every site within reach. Its bound on bytes and its later steps are the same. It no longer begins with every link open. |
| 89795a5c | Accepted. Each case of `smbtorture` runs alone, on both file systems, and the comparison is unchanged. A file that stays open is a new error. The limit of 900 s is now for a case, and a close that is slow by under a minute no longer shows. |
| c1488a11, 152ebf5e | Stricter. A new script was a known failure, and now must hold. |
| 9e7dbddf, 61e16f96 | As strict together. The test of withholding gets another story, and keeps its assertions. Its old story returns in a new test, which demands that the folder never opens. |
| 04e426e3, ac7c8623 | They only add tests and imports. |

4b995b0a and be49e4ef: as strict, by a reading of the lines that they change. The first only adds kinds of audit run. The second adds an expected failure with a new script.

c1d725d4: accepted by an independent reading, and slightly narrower. The simulator previews a draft's entries together, by the product's own rule, and so no longer tries them singly.

## From 4847194c on

By a reader who had written none of the product. No test that existed at 4847194c was removed, and none became an expected failure.

| Commit | Verdict |
|---|---|
| 45c80589 | Stricter. It adds one story to the simulator, and changes no other. |
| 4eb0a321 | **Less strict, partly without cause, and that part is put back.** `metered-link.sh`, which was under an hour old, lets a ledger's part be from half to four times what was saved. That is accepted: the manual calls the parts estimates, and nothing may still be counted the other way. But the vessel went from three nodes to one, so nothing showed that a ledger or a rule outlasts the gateway. The script now kills an office's gateway, and demands both. |
| 6220fe34 | Accepted. After a refused rewrite the old version may take until the file's release to show again, which follows `close` by itself. It is now compared after each of three refusals. |
| 965ce3cc | Accepted. Samba's test client lets pass only "not found" in `allinfo`'s lines about an earlier time. Those lines are new, with Previous Versions. |
| 0a7d46cd, bdf661e1 | Stricter together: a known failure must now hold, with the same threads and the same 15 s. Its precondition counts refused reads, since the fix refuses them. **That refusal breaks P6,** and the promises now say so. |
| e1e7d73a | As strict. The estimate's test of overflow takes 21 readings, as an estimate now does, and gains a case. The stranger tries `jobs`, which replaces `restores`, and three more paths. |
| babe4917 | Accepted. Its three exceptions to the schema are the console's JSON, in which all that 7106f08 documented stays. The NFS client's `save` had no caller yet. |
| d860eb81 | Stricter, by two more alerts. The simulator's fleets now begin at level 3. Of what it runs, only the acceptance of rules depends on that. |
| b5aa69dd | As strict. It demands that a field be absent, where it demanded an empty one. The rest is for the linter. |
| 557a1c50 | As strict. A dry run now names a new folder for all within it, and the count of 14 stays. |
| a7fa3be3 | Stricter. It puts back what 59d0d70b had lost: an entry that today's program cannot decode. |
| f022e851, e336c2fa, 65dcb22e, 6b88f226, 6349de9c | Stricter: more assertions, beside the old ones. In the last, the story says 3 rounds and 1, and the bounds are 3.2 and 1.5. |
| 0ed59266, 8b2431fb | As strict. A helper and an import move. |
| e9be21cd | Accepted. It removes a measurement that asserted nothing, with the trial that it measured. |
| 9ac8a7b3, d020cdac, 09d19407, 3b3ebbc8 | They only add tests, and lines to lists. The last has an ignored test, which is a measurement. |
| b2e97e52 | Accepted. A test of the same hour now declares its snapshot dear, since only then is more log kept. Its assertions are the same. |
| 0f91cdf0, 7914f9ec, a5a095b7, b9747f64, fb722402, ef877546 | Benchmarks only. The first three favour Syncthing. |
| fa6a65d9 | **Slightly less strict, with cause.** The reference no longer counts as here the bytes of a version that a preview has overtaken, since a site may reclaim those. It is only for a version that is not shown, of a file with previews. What is shown must still keep its bytes. |
| dae613bb, 0b40fae6 | Stricter. The audit of previews must see some, and a known failure must now hold. |
| ef4f29a3 | Two new scripts are known failures, so no test that held is lost. **One breaks P2.** The other breaks P20, which is now marked so. |
| 5f09227f | As strict. Ganesha's setup moves to `lib.sh`. |
| febc73a9, 1388ce27 | Stricter: one more request, and a read by root before the others try. |
| b7121209, 7e0faa79, a51b6500 | They only add tests, or reword a note. |
| fa4e72fe, c477731c | By this reader, so they are for the next to judge. The first is the repair of `metered-link.sh`. The second adds metered runs, and gives runs of hubs old disks and `shift`, which changes those seeds' choices. |
| 46a46648 | Accepted. Two tests go with the topping up that they tested, which was newer than 4847194c. |
| 0ad665d3, 8480559c | One more test, and a benchmark's message. This reading ends at 0009e811. |

fa4e72fe and c477731c: as strict or stricter, by a reading of what they remove. The one new excuse is for a new request, a guarded open that is told that its file is in use.

## From 0009e811 to de8786ba

By a reader who had written none of it. The nine histories that these commits add to those that must hold were replayed at de8786ba, and hold.

| Commit | Verdict |
|---|---|
| 766b4a2c, `called.rs` | As strict. An inode that shows after an unlink was not unlinked. The check demanded that a save to it fail, and now that it succeed. The new history fails at 8fcc5503, with no preview in it. |
| 766b4a2c, `saves.rs` | **Slightly less strict, with cause.** See below. |
| 637824e4 | Stricter. An open history must now hold. |
| ec1d2469 | Stricter. A known failure and five histories must now hold. The name that takes its place in `known-failures` is a new script, so no test that held is lost. **It breaks P1,** which stays marked. |
| 1f88defe, de8786ba | Stricter. The schema's snapshots grow, and all ten exceptions go. The lines that they lose are of just those ten types, which were accepted above. |

**The exemption is right.** In the trace of seed 1099515021536 an unlink puts v35 in a copy, which is another object, and v56 overwrites only that. The original was deleted while another site moved it,
so by `conflicts.md` it stays, with a `move-delete` record. Without the `Load` no copy is made, and the old checker accepts the same four contents.

**It is narrow, but could be narrower.** It needs an unlink that copied those very bytes, and a `move-delete` record on each file that shows them. It does not demand that the copy was the one overwritten, and it never expires.
That costs little, since `superseded.rs` is unchanged: it follows versions, and still fails an overwritten original that shows.

**That copy comes sooner than the manual says.** Its table gives a delete a copy only once the program fills the name again. Here the delete of a conflict copy put it back at once, under the same name.
That needs no preview. Move an original away and make a new file under its name; load the copy; let another site then edit it; and delete it unread.
By the code it is the rule of 43eecfc2 for an edit that has followed a move, which is older than 7106f08. It errs toward keeping, and is now among the known issues. It was seen only in the simulator.

`known-failures` and `known-issues.md` name the same 13 scripts. The promises name eleven, and P39 describes a twelfth. `sqlite-gives-up-behind-long-turn` is outside P7, which asks for one node in WAL mode.
P17 and P20 each lacked the mark of an issue that has no test, and now have it.
Two of the three histories of `one-site-makes-needless-copy` pass, which its expected failure hides: `a-stale-editor-at-one-site-meets-an-exchange` and `seed-2000065452`.

## Two older commits, by hash

By a reader who had written none of the product, and neither verdict above.

| Commit | Verdict |
|---|---|
| 11c8d108 | **Less strict, and put back but for one order.** [Its verdict](#the-simulators-tests-of-saves-in-11c8d10), from 738dbffc, stands. Each of the nine old tests was compared again with today's. Five are back with their steps and outcomes unchanged. The plain file's is back with one passing name changed, and the test of a renamed draft now demands more. The two about renames still go through `reminded`, which spares them the order that `restored-site-leaves-needless-copy` breaks. The promise says "is not made twice" again. |
| 34f9f901 | **Stricter.** It adds four stories and eight histories, and changes or removes no line of a test, a check or the reference. All twelve are unchanged at 51a61d31. One story asks only that the moved bytes show under some name, which is all that its title claims. |

Sixteen more commits since 4847194c touched tests and had no verdict: 0f28160a, 0e1bd713, 1a52ee74, 8419f463, 14951b1f, df5436ed, 36b4045c, 8b92b6e8, 178c01e4, 4d93cc66, 866b946f, 41ff0bc6, 32166413, 531a4cdf, b4246577 and 4f007493.
They only add tests, histories and a client. None removes an assertion, or touches the simulator's or the checker's checks. The first two add four new histories as open ones.
2500ed8a removes an empty heading from `known-failures`, c8fd104d changes a benchmark, and 51a61d31 changes no test.

## From 51a61d31 on

By the same reader. No test that held has become an expected failure.

| Commit | Verdict |
|---|---|
| 104d67e7 | As strict. Every line of the generator has moved, but for imports and a comment. |
| 1ac5e3b4, 76819375 | Stricter. Four open histories must now hold. |
| bf156b82 | Stricter. Three known failures must now hold, and the one that comes is a new script. The simulator asks the tree when to unwind, as a node does. |
| 1e5e3b75 | **Stricter.** Five tests demanded a needless copy or record, or a deleted file's return, and now demand none, with the same steps. That undoes more of 11c8d108. It left `reminded` in place, though only one ending still needs it: the one in which the file is saved too. The order is now back for all the others. |
| 471dcfb8, bb57294a, fb1f7b02, f5c2d780, 4041ef0d, 18eb5285, 54a2dcb8 | They only add tests, or follow a new argument. |
| ba3083b6 | Accepted. A unit test goes with the polling that it tested. |
| e0a24b34 | **Slightly less strict, and accepted.** One assertion of a test of the same hour asks that the directory is being moved, and no longer also which of its ids, or that the kernel holds that. |
| b0ff253c | Stricter, by a known failure that must hold and the check `VoidKeys`. **It adds one excuse, accepted as the cost of the rule:** `LateBytes` passes over a file that one batch of commits first moves or deletes, and then gives a save by a revoked or retired site. It could be narrower, since it also covers a site that has new keys. That a history counts as concurrent once a site is shut out costs the old seeds nothing: they revoke nobody, and a retired site's destruction already counted so. |
| 71e6f441 to e7336a6f | They only add tests. Feeders come in a new range of seeds. |
| ae532bcc | **One excuse is added, and accepted as the cost of the rule.** The POSIX model passes over a change of rights to a folder of two owners, which no old seed has. The reference has the rule in its own words, and still compares exactly. |
| 92403a70 | Accepted. The POSIX model renumbers only the file that the new kind of append passes over, and demands that it stays. |
| 4b36c457, 5cd25dfc | **Less strict, as the cost of the rule.** A file that is kept for its revision counts as held back, like a locked one. The check asks the rows under test which those are, so it would not see one that is kept without reason until the fleet settles. |
| d231ae0c, f9a680b3 | A new open history, and a script's test of a name in another form, which is as strict. |
| The audit's own | By this reader, so they are for the next to judge. 58fd753e adds finales. Three followed failing runs, [which the audit's journal explains](audit.md#after-restores-void-keys-and-the-rules-against-junk): `zip-edit` reads before it saves, the thief's `chmod 0` need not be undone but a `chmod 666` must, and a save through Samba may fail once its node has lost its locks. |

## After f9a680b3

By another reader, who had written none of the product or the audit. None is refused.

| Commit | Verdict |
|---|---|
| e430fd31 | **As strict: the test was wrong.** A node that saved first and last had not read the version between, so P4 demands the copy that the finale took for needless. It still demands the exact bytes and no other path, with the same kills and dice. |
| 227874e0 | **Less strict in one way, stricter in another, and accepted.** The finale was written before the rule, had never held, and demanded that a thief's `chmod 0` be undone. The manual says that it stands. It now demands that a `chmod 666` be undone, and the closed file's name and bytes as before. But it checks that file's mode no longer, where it could demand 0. Only the simulator's `what_has_been_closed_stays_closed` does that. |
| 105ed7e5 | **One excuse is added, and accepted.** P6 gave up a program that has lost its lock at 7106f08 already, and `windows.md` has counted a Samba writer as one since 1f293981, before the failing run. The excuse needs a save, that one error, and a pause or cut of that node of over 9 s during it. A shorter cut and another error are planted, and named. It is a second wider than the manual's 10 s, and does not ask whether the file was open before the node fell silent. What the save leaves behind is judged as before. |
| 26def2cc | Stricter. Each order that ran before still runs, beside the one that comes back. |
| 93b5951e | A new script and an open history, for a lost save. No test that held becomes an expected failure. |
| 3a6e1d25, 2589696c | They only add promises. P37 has lost its mark, though a thief can still add files and close others' through a site that has not heard. Its new sentence and the manual's table leave him that. |
| 5ff56841, e7655fff | A benchmark. The first is stricter. The second changes only how its tree is set up. |
| 74751ab1, 5588efaf | Stricter. Two open histories, with their steps unchanged, two new ones and a known failure must now hold. |
| 8da396d6, f2c406aa, bb0fb18d, 3d5e09d1, dd53b5c1, 16cac812, cd2ca740, f9246041, 1045c666, 278b8a51 | They only add tests, or lint a new one. |
| b2aca637 | Stricter. The schema's snapshots only grow. |
| 062024b1 | A new script is a known failure, and P37 is marked again. No test that held is lost. |
| a699e9bd, 367fc3fe | Benchmarks. The three tries are rsync's, not Hawser's. |

Earlier commits that had no verdict by hash:

| Commit | Verdict |
|---|---|
| 0eccddac, 1eaa802d, 429fb010, 5f040994, 516efc22, e2755ad9, fe7db6da, cdccbf26, 88d93a0c, fc910467 | They only add tests. The lines that they take from tests are imports and a comment. |
| 46350b24, 94c0e293, 93610d7d, 277add16, 3ebc9a4a | Benchmarks. `big-move`'s checks have moved into functions, and demand the same. |
| 2785d69d | The lab's links between machines. On one machine a packet is scheduled as before. |

## From 68b499d0 to 68a85e4f

By a reader who had written none of them. Two are refused, and one in part. Nothing was built, so Rust tests were only read. No file of tests that ffea39cb had is deleted.

| Commit | Verdict |
|---|---|
| c17cb792 | **Refused: less strict, and the test was right.** The job beside an NFS listing no longer removes files, so no name can be skipped, and only repeats are tried. The reason given is that listings failed with `ENOENT` before the fix too. Under the old job, 1 of 20 did at 68b499d0, and the other 19 were wrong. With the fix, 19 of 20 fail. `nfs-listing-of-busy-folder-fails` held at 68b499d0, so that known failure is the fix's regression. To mend: fix it, and put the removals back. Until then, run both jobs, and demand exact names of each listing that succeeds. |
| f8c28c4a | **Refused: less strict, and no reason is given.** `outdated-connection-leaves-log-alone` now lets a checkpoint fail with any `DatabaseError`. That hides "database disk image is malformed", which four old connections say of sound databases, on a site of two. The bug's journal says that they get an I/O error. Probably SQLite holds the new version's index against the old file's size. No commit is lost. To mend: keep such a connection from the index too, and accept only `OperationalError` again. Until then it is an open bug, with the old line as its test. |
| b1186a58 | **The checker was wrong, as shown below. Refused in part, since the excuse is too wide.** It never asks whether the failed save took effect. If it did not, each node of the site may still tear one read, however much later, until another save returns. To mend: no excuse if a later read at that site shows the header's older version whole, with a guilty history for that. The other limits are right, and seven are planted. |
| a6ee0057 | **Stricter: the test was wrong.** No acknowledgement is owed past the last real change, so an idle fleet could never reach a late sample. It now demands two commits more, in the same time, and the same bytes afterwards. |
| a3704bc1 | **As strict, under a new rule.** It demanded that a `close` succeed and save nothing. It now demands the exact text and mode at the other node, as `semantics.md` now says. |
| 1283137f | Accepted. The two stories of P8 keep their faults and assertions. They look 50 times, where they waited for a loan or a pass that can no longer come. The script that goes counted requests, and also syncs, whose savings 8a94ce7b takes out. |
| af45e3ab | **Accepted, and the simulator's checks are stricter:** no site is spared the comparison with the reference. Five scripts, seven histories and `previews.rs` go, and each needed a preview. In the histories from seeds each `Preview` has become a `Meet` or a `Talk` of the same sites, `GiveUp` has gone, and no other step has changed. Whether they still reach any bug is untried. The audit keeps its long logs, faults and judge. |
| 5938b2f4 | Stricter. A known failure that cannot be tried fails the run. The two stages play every script between them, and the older scripts keep their place beside the other tests. `have_ended` asks the same in the same time, and is not misled by a reused id. |
| 2307154c | Accepted. A lab waits for fanotify groups before it starts, and a request that gets no thread still fails. |
| ed03550f, 8c8e1c5f | As strict. Only a program's path changes, or a second kept fleet is played too. |
| 9e95e2a0 | Each name that joins `known-failures` is a new script's. But see c17cb792. |
| 2619eb13 | Accepted. None of the three lines was in the schema at ffea39cb. |
| 378264bf | Accepted on its commit's word, that the new story held without its fix. It could have stayed, as a test of P7. |
| 9a8f0dc0 | Accepted. It drops the new `nfs-rewrite-saves-the-empty-file` and does not say so. That cannot be tried, since libnfs's `O_TRUNC` open gets `EINVAL`. Its suspicion is not refuted: that other sites show a file empty while a workstation rewrites it. |
| fe26b00b | Stricter. The copy is edited before the same assertions. |
| c83de144, 767a67ac, 8a94ce7b, 2cefb044, 0f8735d0, 26b42487, c0d11520, 93c5e416, a0b2dc99 | They only add or move tests, change notes, or drop an unused function. |

**A save can take effect after its `close` has failed.** On a site of three, one follower rewrites 12,000 bytes in place, and a reader has the file open on the other.
Pause the leader, call `close`, and kill the writer's node 40 ms later. The `close` fails with `ECONNABORTED`. The reader then gets 32 old bytes, and once the leader has resumed, 11,968 new ones.
That happened in four tries of four, and all three nodes ended with the new version. Killed before the `close`, which then fails with `ENOTCONN`, the save never showed, in two of two. The excuse covers that case too.

## `LateBytes`, in 17ed7d4c

**Refused by a reader who had not written it: the excuse is too wide.** It took a third site's delete of any branch, however old. Now the delete must cover the version that was shown.
But it should also excuse only a site that never had the fork, and it still goes by the log's keepers, as the product does. So it passes `renamed-copy-leaves-name-missing`.
That part is not mended. A stricter check, which a review accepted, went with the fix of that bug when it was undone.

## After e6ecd185

By a reader who had written none of them. Nothing was built, so Rust tests were only read.

| Commit | Verdict |
|---|---|
| 5a97224a | **One outcome is added, after a failing run, and accepted because the check was wrong.** `semantics.md` says that staged writes bring back a file which another node has deleted. On a real site they did, and not if the delete was on their own node or they had been synced. The excuse needs another node of that site, an overlap, and that very version kept, and lets one file remain. Two limits are planted. The record cannot tell a delete between a save's `fsync` and its `close`, so that is excused too. |
| b0e1b071 | **Accepted, after a failing run, because the check was wrong.** It wanted two copies of one version. It still demands a new copy in that directory, with the same bytes and attributes, and compares the whole tree. Seed 1000138 was not replayed for this verdict, and the commit keeps no history for the case. |
| 8211d3c9 | **Stricter, and it answers the refusal of b1186a58.** No excuse is left if a later read at that site shows the older version whole, and a guilty history shows it. Another node gets the documented 0.3 s, which no history plants. |
| 83c774e2 | **Stricter, and what the refusals of c17cb792 and f8c28c4a asked for until their bugs are fixed.** The listing beside deletes fails on the program from before the fixes, with 30 drawings lacking. **But it proves next to nothing now:** 10 of 10 such listings failed with `ENOENT`, and were passed over. Drop that `except` with the fix of `nfs-listing-of-busy-folder-fails`. The checkpoint's old line is back as a known failure, and fails with "malformed". Both bugs are in the README. |

## Up to 582031db

By a tester who had written none of them. The remedies have since been applied, but that `mended-sectors-file-is-late` still shows only by chance, and that `damaged-node-on-full-disk-never-returns` accepts a refusal with up to 70 MiB free: three of six runs were refused at 43.

| Change | As strict as before? | Why, and what would make it so |
|---|---|---|
| 582031db, `full-disk-refuses-a-logs-rotation` | **Yes in what it demands, but it is another case** | The check is the same. It showed, and its control held (one run each). But the lone node, where the bug was found and which every vessel is, is no longer played. Play it with `nodes = 1` too. Neither form checks that the disk is full at the rename, so once it is fixed it can hold in vain: fill until a probe on `$B` is refused, or end `untried` |
| 582031db, `nfs-readers-commit-publishes-half-a-rewrite` | **Slightly weaker** | The check is the same. It showed, and its control held. But the reader used to have the right to write (0666) and now lacks it (0644), so a fix that goes by the syncer's rights would pass this form and fail the old one. Play both modes, on two files |
| 500791cd, `refused-temporary-takes-vacated-name` | **Weaker** | A disk that was not full was `untried`, which fails the run. Now it `holds`, so the script can pass without meeting the fault, also on a program with the bug. I saw that ending in 0 of 4 plain runs and 3 of 4 controls. It accepts no wrong size, and a short file after a good close now rightly `shows`. To be as strict: play the fill and rename again with a new name until the rename or close is refused, and end `untried` if that never happens. Better, fill with a file in `nodes/*/disk`. It should also demand `ENOSPC` of "the rename is refused", which any error of the unlink or rename satisfies, as before |
| 500791cd, `known-failures` | **Weaker, and declared** | `full-disk-refuses-a-logs-rotation` had to hold and now need not. Rule 3 allows undoing a fix, and the README calls it a regression. But the list's header says that a name "never comes back". Only a fix makes it as strict |
| 49bf53ea, three new client stories | **Yes** | They only add |
| 49bf53ea, the wait in `bad-sector-stops-node` | **Weaker, and against rule 5** | The test was not wrong: the project lists what it caught as a bug. `within 30 cmp` excuses every failure for 30 s, also *wrong bytes*, an empty file and `EIO`. The old form survives as `mended-sectors-file-is-late`, but a known failure may hold or show, so it guards nothing. To be as strict: fix the bug and delete the wait. Until then, try again only on `ENOENT`, and `shows` at once on any read that gives other bytes. Also make the second script show at will, by waiting for the `lost-save` record before the last stop |
| 6547fdd0, `damaged-node-on-full-disk-never-returns` | **Yes for its bug, slightly weaker beside it** | The `fallocate` still leaves the node 6 MiB, and the verdict is unchanged. But `|| break` swallows any error at any time, also `EIO` or an early `ENOSPC`, and also in the control. Break only on "No space left", and then demand that `free_mib` is within 16 of `$left` |
| 6547fdd0, `open-file-moves-past-quota` leaves the list | **Stricter** | It must now hold. The bug is only partly fixed: see `open-file-grows-past-quota-after-move` |
| 2df40853, `going-back-swaps-file-and-conflict-copy` deleted | **Weaker** | It was a valid test that had to hold, and nothing replaces it. It held in 4 of 4 runs here, and so did 96 variants (order of saves, new or edited file, which side is saved and where, order of deletes). Put it back as a plain test. The README still lists the swap, now with no script |

### "Only a signal that kills" ends a waiting append, against P58

**It is weaker.** P58 says that a signal "ends another call only after 3 s on a site that is not answering, with `EINTR`". Read as a bare "only if", it is not contradicted.
But only a program that survives the signal can see `EINTR`, so P58 is about handled signals, and it makes no exception for appends. P35 says outright that "a signal ends a wait".
Since 92962dfd a logger that handles SIGINT or SIGTERM, as every Python program does SIGINT, cannot be interrupted in an append while the majority is away.
The trade is the right one, since an append made twice breaks P3, and rule 4 covers it: the cost is in the bug's journal file. But by rule 6 the new wording does not make P58 and P35 hold.
List it in the README's known issues with a script that is expected to fail, and mark P35 in docs/promises.md, which still has no exception. This verdict is by reading.


## After 582031db

Each by a tester of that fix. The simulator's checks were only read.

| Commit | Verdict |
|---|---|
| a034b8d2, 090541ac | Stricter. `refused-temporary-takes-vacated-name` now fills the disk from outside, and so no longer through the tree. |
| 8a86d48e | Accepted. `NeverEarly` is looser about places, as P15 requires. It also passes new files beneath a directory that has stayed, which P15 does not need. `CommitIsFinal` excuses two cases that P15 forbids, which the README lists. |
| 17ed7d4c | **Refused.** `LateBytes` may excuse a site that never had the fork, but also excuses one that had both sides, which is `renamed-copy-leaves-name-missing`. It also accepted any old delete, which has been mended. |
| c0ca5a58 | Accepted. Its exemption is narrow, and it forbids revival. |
| dfa62a6f | Accepted, but slightly looser: a once-shown file in the wrong index passes. It should require `remains` for those, and now does. |
| ec3a0bd9 | Accepted, but it drops the plain rename and delete of a private file, which should be kept as a story of its own. It now is: `a_repeated_rename_does_not_bring_back_a_private_file_that_was_deleted`. |
| 3658c1bd | **No verdict.** It undoes a part of a034b8d2, and `nfs-listing-beside-moves-fails` becomes a known failure. |
| `dated-name-is-replaced-by-unsaved-file` | **No verdict.** It failed a whole run, and then 40 of 40 on a quiet machine, by an older bug that 582031db has too. It now waits until its first files are sealed, and its old form is `unsaved-file-takes-young-files-name`. Its delete and rename also follow at once. |

## An independent review at 2057609f

By reading, unless runs are given. The runs were at 2057609f, on a machine with a load of about 70.

| Commit | Verdict | Why |
|---|---|---|
| 2057609f | **Weaker** | A `settle` was added to a failing test, which is a change of timing to make it pass. The old form stays, but as a known failure, so nothing has to hold for a young file. That form, `unsaved-file-takes-young-files-name`, **held in 9 of 9 runs**, so it does not reliably show its bug either |
| b5fbd0b2 | **Weaker**, slightly | The delete now comes right before its rename. The refused rename between the two, and the time that it took, are no longer tested. The old order held in 9 of 9 runs, and in 3 of 3 with the `settle`: put it back |
| 3b73f731 | Stricter than its parent | It excuses fewer deletes. `LateBytes` is still weaker than at 582031db, since the refused exemption for renames stays |
| e64d07fc | **Weaker**, as step 3 allows | Two simulator tests go with the fixes that they tested. Neither was there at 582031db, and the three scripts stay unchanged, as known failures. That list's header says that a name "never comes back" |
| 3658c1bd | The script is as strict; **CI is weaker** | Only a comment changes, but the script need no longer hold. Only moved directories were undone, so its removals and moved files lose their guard needlessly. Give them a story that must hold |
| 0c96f801 | As strict | Only a comment |
| d6feae03 | Stricter | Two known failures must now hold. The simulator's checks only gain arms for a new variant: one panics, and one treats it like `Mode` |
| 89e2f220 | As strict | A logger that writes through the shutdown replaces one write of 2 MB, and every line that returned must be there. The old form still held in 3 of 3 runs, so no failure was hidden |
| 16dee58c | Stricter | It waits only for the name. The first read must then be right, where any read in 30 s did before |
| f2271889 | Stricter | The story is back byte for byte. The other excuses only `ENOSPC` with little room, where it excused any failure |

## docs/conflicts.md since 582031db

| Change | Verdict |
|---|---|
| "Read any part" becomes "read all of it through one descriptor" | **Narrows P81** ("a program that has read the version leaves neither copy nor record"). Reading all of it through several opens now leaves a record. So does reading all of it and then writing as many bytes outside the tree, if the program knew an earlier version. Reading up to half can leave a copy. It strengthens P4, and no data is at risk. Record it as a cost under step 4 |
| A patch of unread bytes leaves a record; a version that followed a move counts; a backup gives a copy | Strengthens P4 |
| Two more cases in which an edit goes back from a backup's name | Strengthens P75, and adds two narrow exceptions to P69 and P76 |
| Namesakes do not merge in `Quarantine/` | An exception to the letter of P69, which P165 needs |
| An access list gives back no bits that another site took away | Strengthens P165. It is an exception to "the later one holds", and is listed among the cases that are no conflict |

b5fbd0b2's order has been put back, and `unsaved-file-takes-young-files-name` must now hold.

## After 2057609f

Each by a tester of that fix.

| Commit | Verdict |
|---|---|
| 097151f5 | As strict. A unit test's input has another type, and its assertions are unchanged |
| c8249b62 | Accepted. The reversed assertion encoded the bug, and the extended script covers what it guarded |
| 367e1a1d, c7107a96 | They only add checks and seeds |
| eb856b9f | Accepted: both checks only narrow their excuses. Its part on `LateBytes` was undone with the fix that it needed |
| 957cd7de | Accepted as a split, and **by itself less strict**. That a restore works while Ganesha runs is left to `nfs-save-blocks-restore`, a known failure. Take the kill out when that is fixed. As the review asked, the restore is now repeated only while it names a writer |
| 06717869, 0c4e6fa3, and the undoing of 55b0efd5 and f59b8fc9 | **No verdict.** They remove or reopen the tests of the fixes that they undo. None of those had to hold at 2057609f |
| `private-work-is-not-moved-out`, `nfs-listing-of-busy-folder-fails`, `nfs-listing-skips-and-repeats-names` | **Weaker, and no verdict.** Each failed one whole run, and is now a known failure, so it guards nothing. The last two count a failed listing as their bug, where they could not be tried before |
| 2f2c1080, 23ace85b, e35873a2, 879e4c2f | **No verdict.** They teach the simulator's reference and checks new operations |
| f5231b95, c20e81c8 | **No verdict** on their edits to two stories. The second follows a review's advice |

## Verdicts on changed tests, at 58dd9710

By an independent reading of each diff, and of the net change since 2057609f. Nothing was run.

| Commit | Test | Verdict | Why |
|---|---|---|---|
| c20e81c8 | `nfs-saves-count-as-roots` | Stricter | The restore is repeated only while it names a writer, no longer after any failure. The script is still weaker than at 2057609f, since 957cd7de stops Ganesha first. `nfs-save-blocks-restore`, an expected failure, has that part |
| a3fe2b7d | `dated-name-is-replaced-by-unsaved-file` | Stricter | The delete must now succeed: before, its failure skipped the second rename and passed. The other file's rename lies between the delete and its rename again. A rename straight after its delete is no longer played |
| 874ef919 | The simulator's `LateBytes`, two of its stories, `renamed-copy-leaves-name-missing` | **Weaker** than its parent; as strict as 2057609f | The check again excuses a site that had the awaited version, so the simulator passes an open bug and its relatives. That is the excuse that an earlier review refused. The stories were deleted, not marked as expected to fail. `but_does_not_wait_for_a_later_version_that_is_still_at_sea` asks for no holding back, so it looks as if it could have stayed. The script is an expected failure again, and the README lists it |
| 4bcc8e35 | `retiring-drops-version-that-site-only-fetched` | The script is as strict; **CI is weaker** than at its parent | Only a comment changed, but it is now an expected failure, as its fix was undone. It is newer than 2057609f, and the README lists it |
| 0c4e6fa3 | `save-by-replacement-keeps-the-spelling` deleted; `save-under-other-spelling-undoes-move` expected to fail | **Weaker** than its parent; as strict as 2057609f | The test went with its fix. Two of its six cases (a change of spelling by way of another name, and by deleting as git does) do not depend on the fix and could have stayed |
| 06717869 | Three stories of archives and 200 `ARCHIVE_SEEDS` deleted; two `git gc` scripts expected to fail | **Weaker** than its parent; as strict as 2057609f | The stories assert the undone behaviour. The seeds checked only the general promises under packing and deleting, and could have stayed. Three new scripts guard against the regressions |
| 879e4c2f | The reference model; `moving-forgotten-copy-moves-the-drawing` | Stricter | The script must now hold, and a new story has literal expectations. The model takes `Entry::fork_of` from the product, so it cannot see a mistake there, or an `OnFork` that is left out |
| 2f2c1080 | `posix.rs`, `private.rs`, `build-next`; three scripts | Stricter | Three scripts must now hold. `ModeFrom` is judged by its `meant`, just as `ModeOfList`. The anchor in `build-next` only follows the last variant |
| 23ace85b | The reference model; `restored-folder-moves-away-from-its-quota` | Stricter | The script must now hold. The model ignores the new `Heir`, so only scripts check what that does |
| e35873a2 | The reference model; `restore-to-a-time-leaves-out-open-log` | Stricter | The script must now hold, and another is added. The model's rule for `Backdate` takes the entry's time on trust, so only the scripts check that the time is right |
| f5231b95 | `pause-drops-unsynced-commits` | As strict | The same five ways by default. `WAYS` only lets a new script play a sixth. Nothing else exports it, though a value in the caller's environment would narrow the test |

`open-log-lost-on-clean-stop` now signals its logger only if that still runs. Its workload and check are unchanged. **No verdict.**

## Sets of values
## Room is granted at the write

The verdicts are a tester's, who wrote none of it. All needed a save that is refused after its writes were accepted, which [no longer happens](grants.md).

| Test | Demanded | Demands now | Verdict |
|---|---|---|---|
| `full-lone-node-refuses-a-logs-rotation` | A refused `sync` of the log shows that the disk is full | A refused save of another file shows it. The verdict is the same | As strict |
| `dated-name-is-replaced-by-unsaved-file`, `unsaved-file-takes-young-files-name`, `refused-temporary-takes-vacated-name` | The rename is refused | Rename and close succeed, the name has all the bytes, and the disk is still full | Stricter: a success with every byte, in place of a refusal |
| `slow-transaction-is-refused-on-full-site` | One commit is kept in memory, and the second refused | Both are refused as "disk is full", and the database is sound without them | An allowed trade: an honest refusal for a commit that was only in memory. The refusal now comes before the pause, so the pause tests little |
| `stop-loses-commits-that-wait-for-room` | The commit is confirmed, and survives | The database has exactly the commits that were confirmed. A refusal must be for room. Which happens depends on whether the node has heard of the full disks | Was weaker: after a refusal, nothing was left for the stop to save. Tightened, and now as strict: an open file's accepted writes must survive the stop, and a commit must be refused once the node has heard |
| `spool-files-fill-the-disk` | A third user's save pushes the spool out, against P32. It was a known failure | That save gets `ENOSPC`, and works after `retention --release` | An allowed trade: an honest refusal. Nothing tells a spool's deletes from those that P32 protects against, so both scripts could not hold. Both outcomes are demanded exactly |
| `an_open_after_a_refused_close_finds_the_last_saved_version`, `a_close_that_was_refused_is_not_saved_by_the_release` | The write succeeds, and the close fails | Both fail. The second writes up to 4 MiB, and not 1, to outrun the grant. The verdicts are the same | As strict, by reading |
| `a_handle_that_read_a_refused_save_cannot_patch_what_is_there_instead` | All 4 MiB are accepted, read, and refused at the sync | The first MiB is written before the disks fill, and read. The rest and the sync are refused. The verdict is the same | As strict, by reading. What is read may be any prefix of at least the MiB that was accepted |
| `commits_that_a_full_site_cannot_save_yet_are_kept_and_no_node_reads_without_them`, now `commits_that_a_full_site_could_not_save_are_refused_and_every_node_agrees` | The commit is kept in memory, and locks other nodes out | It is refused. After a kill of its node, every node and site has just the confirmed commit | An allowed trade, by reading, and stricter by the kill |
| `disk-without-inodes-raises-no-alarm` | It ended early if its second save worked, which a grant now lets it do | One of its two saves is refused, and the alarm is raised | Had become weaker with no edit. Tightened by the tester |
| `the_room_that_was_set_aside_for_a_dead_node_comes_back` (new) | Saves until one is refused | 120 MiB of saves | As strict about the grant. The first form met K72's wait, which the last release has too |


| Test | Change | Verdict |
| `merged-file-regains-removed-attribute-by-other-ways` | The same story. It demanded that removing a merged file's `user.common` end both sites' values, of which only one could be read. It now demands exactly one copy, with the other value | As strict, and a trade that is allowed: a copy for a hidden value |
| The reference model | It merges attributes with the product's `merge_xattrs`, where it had its own "greater value". The unit tests of `xattr_values.rs` check that function on all small sets | Was weaker. Tightened: it now asserts by itself that the greatest value has the name, and that none is dropped or made up |

## Changes that came with checked commands

| `previous-versions` | It demanded that a vessel's past show a state of the office that the vessel never had. The story is the same. The vessel's past must now be empty for that second, and it must get the old bytes by `restore --at --to`, which must fail while the link is cut. The browsing, read-only and Samba checks on that second are made at the office. `EIO` for a read in `.hawser/past` whose bytes are out of reach is no longer played | **Weaker as written, now as strict.** The empty past is the right answer, and the Samba checks are whole. The `EIO`, and a read in the past that fetches from another site, were dropped: `past-gives-error-for-bytes-out-of-reach` plays both |
| `restore-since-goes-by-arrival` | It steps the office's clock to stand for two hours that pass. A running node now knows that they have not, so the office is restarted before the last restore. The verdicts are the same | **As strict.** The restart only makes the step stand for time again. The running node's case has its own story, `restore-since-misses-delete-before-clock-jump` |
| `mirror.rs`, the random rounds | Each round also demands that a dry run counts as the pass does | **Stricter** |
| Twelve stories, `answers.rs` and `people.rs`, which run `resolve PATH` to discard a side | Each runs `hawser conflicts` first, since a path that has not been listed is now refused. Nothing else changes | **An allowed trade:** an honest refusal for a loss. No check has changed, and `settling-unlisted-conflict-discards-save` demands the refusal |

Seed 224 of the new `dry-run-differs-from-pass` was set apart as a known failure. That weakened no older test, but the fault was new. It is mended, and its script holds.

## With the proof of bytes

|---|---|---|
| `mirror-takes-lost-file-for-deleted`, `mirror-takes-dismissed-loss-for-delete`, `mirror-brings-lost-file-back-in-the-open`, `backup-fails-for-ever-after-lost-save`, `backup-leaves-out-missing-save-in-silence` | They need a save that is lost whole, and got it from one bad sector, which was a bug. The pack now loses all from that sector on. Stories and verdicts are unchanged | Weaker, and now tightened: no script had the bad sector any more, and with it `backup-fails-for-ever-after-lost-save` fails. Four play it again, as `mirror-takes-damaged-file-for-deleted`, `mirror-brings-damaged-file-back-in-the-open`, `backup-leaves-out-damaged-save-in-silence` and the known failure `backup-keeps-failing-for-damaged-save`. The dismissed one cannot: its `settle` waits for equal trees, and the author now shows the damaged file. By hand, its pass mends both files |
| `retiring-is-refused-for-versions-site-never-had`, `retiring-is-refused-for-what-third-site-gave-up` | They demanded the guess that an absent site lacks what a full disk has given up, which is K17. With the same story they now demand a refusal that names exactly those versions, and that `--lose-history` then works. The controls still demand a retirement with no flag | An allowed trade: a loss for an honest refusal. The verdicts are exact |
| Five assertions in `content/tests/store/recovery.rs` | They ask `prove` where they asked `find_damage_in`, and expect the same | Stricter: a file that is absent or unknown no longer passes for one with no damage |
| `new-disk-in-site-of-two-never-catches-up` | It ended at the advice to recover. It now follows that, and goes on to its verdict | Stricter. It found `token-just-after-recovery-is-refused` |
| The control of `retiring-drops-version-of-absent-author` | With Oslo switched off the retirement is now refused, so the control could not be tried. Oslo now stays within reach there. The story is unchanged | By the tester: the same trade |

## With held entries

Each of these demanded that a change shows ahead of bytes which it [now waits for](arrivals.md). Stories, loads and seeds are unchanged, unless the row says otherwise.

| Test | Change | Verdict |
|---|---|---|
| The simulator's `LateBytes` | It no longer excuses a third site. It takes what the author had at a name from the author's tree, and the held entries must equal the reference's. Its tally has another name | By a tester: stricter for entries. But it no longer ran during an adoption. That was refused, and `names_outlast_adoption` restores it. The tally of revisions had come to count any held entry, and is restored |
| The simulator's check of the indexes, and `is_only_history` | A pinned version counts as wanted, and `After` as no change | As strict, by a tester. A pin counts only while entries are held, and a settled site must hold none |
| `renamed-copys-saves-show-under-originals-name` | It needed the rename and the later save to show before the original's bytes. It now demands that exactly the old file shows meanwhile, that `status` says why, and that both files are right afterwards | An allowed trade, by a tester: a wait, with the exact state demanded before and after |
| `withheld-version-escapes` | Its moves now wait, so 0ec16ca0 plays its steps up to the withheld versions, and this release the rest. Steps and verdict are the same. `moved-file-waits-for-its-cleaned-version` plays two of its three ways at level 5 | As strict, by a tester. `resolve` on a withheld version is tried only below level 5 |
| `conflicts::a_site_shows_what_it_had…`, `privacy::what_was_deleted_or_saved_over…` | The file stays at its old place until the moved version has landed | An allowed trade, by a tester: a wait. Both demand the whole listing |
| `resolving::the_original_is_kept…` | It ends with one more copy. Skarv deleted that before it was shown that Bergen had moved it aside | An allowed trade, by a tester: a listed copy |
| `revisions::it_gives_way_to_a_file_that_wants_its_name` | Now `a_file_that_wants_its_name_waits_with_the_delete` | An allowed trade, by a tester: a wait. It now also demands the end |
| `revisions::a_folder_that_is_replaced…` | The old folder keeps its files under a conflict name, where it used to go | An allowed trade, by a tester: a copy for the time of the wait, and the same end |
| Three stories of backups in `saves`, and one in `scale` | The old file stays under its own name while its backup's entry is held, where it stood in under the backup's. One now ends with an `edit-delete` record, and one with a copy | An allowed trade, by a tester: a wait, or a listed record. Every version is still demanded in the end |
| `scripts/break-rules` | Three breaks of deleted code are gone, three of held entries are new, and six follow their code. It was not run, and seven other breaks were already out of date | Accepted by a tester, who did not run it either |
| The reference's `dismissed_by` | The first of two deletes counts | As strict, by a tester: the tree must still equal the reference, and the checks for losses are unchanged |
| The simulator's `resolve` | It makes its calls in `in_safe_order`, as a node does | As strict, by a tester |
| The reference's `keep_directories` | A directory whose making in a unit is held does not outlast its removal | As strict, by the developer, who did not write it. The tree must still equal the reference, and only an empty directory that its author has removed is left out |
| The reference's saves on forgotten versions | They descend from the file's first version, as `rules/src/forget.rs` says | As strict, by a tester: it is the stated rule, and the tree must still equal the reference |
| The reference's `ended` | A held change stops being put off when a line's head is forgotten, or an old version beside a line that is due. It went by the rule's name, to which lasting records gave other meanings | As strict, by a reader: the tree must still equal the reference, and no check for a loss reads `ended`. It now has the program's own condition, so it shows that the two agree, and not that the condition is right |
| The reference's `twins` | A save on a forgotten version has the rights that all entries give it, also while a move of its twin is held. Seed 1000159 showed that the reference let those wait | As strict, by a reader: rights never wait, the comparison is still exact, and nothing changes where no entry is held |
| The simulator's `Unread` | In the new seeds at level 4 it demands a record, but not one that lasts, since that level has none. Nothing changes at level 5 | As strict, by a reader: the excuse goes by the level alone, and at every level a version that goes unread must still leave a record |
| The simulator's `names_outlast_adoption` | It has the old check's one excuse, for a third site's doing, and no other. It does not run below level 5 outside adoptions | As strict, by a tester: for adoptions it is the old check again |

## With lasting records

Where a copy has become a lasting record, the verdict demands that the record is listed, and gives the bytes, at the site that did not leave it. Rule 4 of the design takes that for a copy's equal.

| Test | Change | Verdict |
|---|---|---|
| `distant-deputies-leave-no-copy` | The two lists that another node renames into place must have exactly one lasting record and no copy. The other five must have one copy, as before, and now no record | A trade that the study names. The counts are now exact |
| `stale-editor-behind-changed-link-leaves-no-copy` | The six links that have changed must give exactly one lasting record and no copy. The seventh is as before | A trade that the study names. The counts are now exact |
| `stale-editor-of-a-directory-leaves-no-copy`, `stale-editor-of-large-directory-leaves-no-copy` | For a while they demanded a lasting record in place of each copy | Refused: weaker, and not one of the three trades. Both are as they were, and hold |
| `own-move-makes-needless-copy` | It demands exactly one listed copy, since nobody asks whom `mv` works for. The control demands none | A trade that the study names: a listed copy |
| `unseen-version-keeps-its-room` | The deleted scan must have a lasting record, with its bytes, and give up its room once that is dismissed. It had to when its program ended | A trade. The study names it for a copy, which would hold the room too |
| `unread-work-leaves-no-trace` | The record must be absent from `conflicts --json`, and named in the text at its author's site. It had to be absent from the text | As strict for programs, and stricter for the author. The design demands the listing |
| The simulator's `Unread` check | It takes a record that has been closed for a trace too. It now demands a lasting record after a save, and compares those with the reference's | Was weaker: a call could have closed the record that it owed. Tightened: a closed record counts only if it was closed before the call. Now stricter |
| The simulator's reference | Namesakes do not merge in `Quarantine/`, as the manual says. No seed had come to that before 1609 | As strict. `docs/conflicts.md` says so |
| The simulator's reference | A save on a forgotten version descends from its file's first version, if a record has kept that. The rules always had it so | As strict. `rules/src/forget.rs` states that rule |
| `a_copy_that_is_deleted_unread_leaves_only_a_record…` | The one record that Bergen has left must be a lasting one | Was weaker: it allowed further passing records. Tightened to none. Now stricter |
| Five tests of reclaiming in the simulator's `reclaiming.rs` and `missing.rs` | They dismiss the records that their blind saves leave. Their verdicts are as they were, and a new test demands that an open record keeps its version | A trade that rule 4 demands. All that they freed must still be freed |
| `a_long_replay_goes_in_slices…` | Its writer reads the file first, so that the replay has as many operations as before | As strict |
| `a_file_keeps_its_latest_hundred_records_open` | It demanded that the 101st record closes the first, which is a loss. As `a_file_keeps_all_its_records_open` it demands all of them | Stricter, by a reader who did not write it. Its 105 turns stopped short of the 128 at which a row gives up closed records, so it now takes 135 |

## With the state machine for open files

Most demanded that the node guess which close was the last, which [it no longer does](finishing.md). The verdicts are by a developer who wrote neither the machine nor these changes.

| Test | Demanded | Demands now | Verdict |
|---|---|---|---|
| `open-file-withholds-its-save`, `idle-emptier-holds-back-anothers-save` | The closed bytes reach the other site under the real name | `hawser wait` brings them under a marked name, and the release under the real one | Accepted. The study names both, and each demands one outcome |
| `log-opened-otherwise-stays-at-its-site` | A log that was emptied at its open travels as it grows | It stays until it is finished. The one that got `O_APPEND` by `fcntl` must travel | Accepted. It was a known failure, and the study says to keep the behaviour |
| `half-copied-file-passes-for-whole`, `stop-calls-half-a-file-finished`, `samba-client-that-leaves-finishes-nothing`, `open_files::assert_nothing_is_lost`, and in `fs` the tests of a slow new file and of files that only grew | `status` calls the half unfinished | The half is under the marked name, and not under the real one | Stricter |
| `fs`: an open file is renamed over another, and its node goes | The half has the name, and is called unfinished | The old file has the name, and the half is a copy | Accepted: a listed copy for a wrong answer |
| `fs`: a node comes back from silence | The test sends `NodeGone` | It sends `NodeSilent` and `NodeBack`, as the site now does | As strict. The test of half a new file still goes on after `NodeGone`, as a node does below level 5 |
| `first-save-through-duplicate-loses-its-name`, `next-rewrite-undoes-save-whose-duplicate-is-open`, `rewrite-through-duplicate-undoes-its-saves`, `crash-demotes-save-whose-duplicate-is-open`, `overwrite-through-duplicate-by-other-ways` | What was closed through a duplicate keeps the name after a crash | The last finished version has the name, and what was closed is in a copy | The trade is allowed: the study names three, and the others make the same calls. But any number of copies passed, listed or not. Replaced below |
| `restored-half-passes-for-whole` | The half keeps the name after a crash | It first keeps the copy with `resolve` | It could not be tried, and did not know which versions it restored. Replaced below |
| `open_files::`, three tests of a shell's redirection, and `a_file_that_was_emptied_and_closed_…` | One outcome each | Either of two | Weaker. Replaced below |
| `open_files::writes_become_durable_by_themselves_…` | A `wait` just after a node's death brings its halves | Only a later one does | Weaker. The test is restored, and the product mended |
| `seeds::`, a seed with an unfinished file | The file is read as `new` | As `new*` | Weaker. Replaced below |
| The checker's needless copies | No record for a new file of a single writer | One under a marked name for each new file whose node ended while writing it | The trade is allowed. But nothing judged the marked files themselves. Replaced below |

A tester who wrote none of them has judged the replacements:

| Test | Demands now | Verdict |
|---|---|---|
| The five scripts of duplicates | Exactly which copies there are (in `…-by-other-ways`, of the one file whose verdict changed), and that `hawser conflicts` lists each. Two wait, after their old sleep, until the site knows that the file is still open | Accepted. Each demands one set of listed copies, and the added waits only make a slow machine play the same story |
| `restored-half-passes-for-whole` | It lists the conflicts before it resolves one, and checks that the two versions are the half and the whole | Accepted. It restores the same two versions as before, and now knows that it does |
| The three tests of a shell's redirection | Each is played twice. At its old pace it must leave one listed, empty copy, if the node has ended within the second. Once the node has learnt better it must leave none, as before | Accepted. The old verdict stands once the node knows better, and the empty copy before that is the trade for K30. Both outcomes pass only if the first play took over a second |
| `a_file_that_was_emptied_and_closed_…` | Its signal races the kernel's release, so it keeps both outcomes. The first of those three demands the one, and the new `once_it_has_been_released_it_stays_empty` the other | Accepted. Each outcome is demanded by a test that has no race. This one does not ask whether its copy is listed |
| `seeds::`, a seed with an unfinished file | The name `new`, if the node was killed within the second. Otherwise that or the marked name | Accepted. The bytes are demanded as before, and the marked name passes only where the node may have outlived the close |
| The checker | Each marked file, in any listing, needs a cut-off save of its own, and must hold that save's bytes. Half a new file under its real name, which a clean stop used to excuse, is now a breach at other sites and in the end | Accepted: stricter on halves, and each marked file has its own cause and bytes. It does not demand that a marked file is listed |
| `stop-loses-commits-that-wait-for-room` | The lines of the file that was open at the stop are under its marked name, and not under the real one | Accepted. It demands the same bytes, and one name |
| The simulator's short stories of an unfinished file | A pause leaves no copy of an overwritten close, unless that was shared or a colleague has saved | Stricter |

## Inode numbers at a rebuilt site

| Test | Change | Verdict |
|---|---|---|
| `rebuilt-site-forgets-stale-editor` | Only the setup. It used up inode numbers with empty files that never reached the log, which such files now do, so it could not be tried. It now uses another site's folders. It still demands that the directory's number has changed | As strict, by an independent reading |

The same reader judged the new control of `retiring-drops-version-of-absent-author` an allowed trade. It no longer covers a third site that is switched off and intact.

`nfs-truncation-counts-as-roots.sh` demanded that `restore --by USER` undo a truncation whose user Ganesha never tells. With the same story it now demands that the log not blame root, that
the restore fail and name the file, and that `--by '(unknown)'` bring the drawing back. **Accepted** by a reader who wrote neither: a wrong answer is traded for an honest refusal, the story is the same, and the drawing must still come back.

## With the console's twelve faults

| The scene `broken_off` of `browser.py` | It pressed Restore even if the restore had finished before the node was killed. A directory that is all back is no longer listed, so it presses only if files are missing, and then demands that the directory leave the list. The count of 5,000 files is unchanged | Accepted by a reader who wrote neither. It skips only a press that has nothing to do, and demands one thing more |

## With Samba's module

The verdicts are by a developer who wrote none of these changes.

| Test | Change | Verdict |
|---|---|---|
| `samba-client-that-returns-finds-its-writes` (`emptied`), `samba-save-after-lost-connection-gets-the-halfs-bytes` (`patched`) | They demanded that a short write at offset 0 go into the emptied file, and into the old version. Both now demand that it is refused and leaves the old version whole. The second also demands that it works after a read | An allowed trade, of a wrong answer for a refusal. Both empty the file, lose the connection, open it anew and write less than its length at 0, so no server can pass both as they were. The stories and their other cases are unchanged, the refusal must have its exact status, and the first still forbids a needless copy |
| `smb-big-directory`, `scripts/compare-samba`, the benchmark | They leave `hawser` out of their ext4 share, where the first and last left out `glusterfs_fuse` | As strict. The module refuses a share that is not on the mount, and nothing that is judged has changed |
| `a_servers_own_connection_to_another_is_no_clients` | Removed with the parser of `/proc/net/tcp` that it tested | Nothing is left to test. `samba-client-that-leaves-finishes-nothing` demands what that parser was for |

## A repeat follows its original

| `backups::a_repeat_stays_if_anybody_has_chosen_or_changed_it` | Only its last story's verdict. A site sees both names and deletes the newer. If the restored site has heard of that, the file must still be under the older name. If not, it must now be under the newer, where it used to be under the older | Accepted. The file must still outlive the delete, under one exact name in each case |

## With the refusal of unfit machines

| The lab, `lib.sh` and `run-tests` | Their nodes accept every risk, so all tests run where they ran before. `unfit-machine-is-served` accepts none | Accepted. Those nodes only warned before, and no verdict changes. A node that falls back to plain FUSE for no reason still fails `syncfs-saves-nothing` |
| `hidden-append-by-flag-is-misplaced` | Split. A node without `CAP_SYS_PTRACE` is now refused, which `unfit-machine-is-served` demands. This script hides the flag by `io_uring` instead, with the same verdict, and is still a known failure | Accepted. Rule 9 allows the refusal, and what is left has the same verdict and is still listed |
| `syncfs-saves-nothing` | Unchanged from Linux 6.18. On an older kernel it demands that the node has found the risk | Accepted. It was a known failure on every kernel, and rule 9 covers the older ones |
| `older-kernel-reads-zeros` | It let a refusal pass. It now accepts the risk, and always plays its story | Stricter |
| `a_stop_saves_mapped_pages_and_syncfs_saves_the_rest` | It knows a kernel that sends no `syncfs` by the log's new words | Stricter, since its last check now runs from Linux 6.18 |
| `paused-node-maps-old-version` | Split. It now pauses the gate too, with the same verdict, and is still a known failure. `paused-node-keeps-its-pages` pauses the node alone, and waits for the pages to go, since how soon they do is a matter of speed | Accepted. It stays a known failure. No test shows that the pages go before the save returns, so the bug is not ended for a paused node either |

## A wait fails while a version is missing

| `missing-save-comes-back-from-old-disk`, `recovered-site-holds-up-every-wait`, the retirement in `succession.rs`, the audit's finale of a missing version | While the save is missing, `wait` had to succeed. Now `wait --allow-missing` must, and plain `wait` must exit 1 and name the file | Stricter, by a tester's reading. The audit's finale took any message with the file's name, whatever the status. It now demands status 1 and the refusal |
| `damaged-save-at-primary-blocks-waits`, `damaged-save-at-primary-heals`, `damaged-unsent-save-blocks-fleet`, `recover-without-the-bytes-holds-up-the-fleet`, `removed-learner-leaves-unreadable-file`, `removing-a-silent-node-drops-only-copy`, `missing-fork-leaves-no-version`, `backup-fails-for-ever-after-lost-save`, `backup-leaves-out-missing-save-in-silence`, `bad-sector-hides-whole-of-last-save`, `mirror-brings-lost-file-back-in-the-open`, `mirror-takes-dismissed-loss-for-delete`, `mirror-takes-lost-file-for-deleted`, `lost-bytes-of-shown-version-block-fleet`, `backup-of-running-node-commits-missing-bytes`, `backup-restored-in-place-commits-missing-bytes`, `wait-after-restore-in-place-returns-early`, and the audit's settling | Waits after the loss get `--allow-missing`, which is exactly what `wait` did before | As strict: the flag changes only the status that follows a finished wait. `damaged-save-at-primary-heals` has lost it again where the bytes can be had |
| `Lab::settle` | It takes a wait that fails only for missing versions as done, as before | As strict. That message comes only after all else has been waited for, and the digests are still compared |
| The waits in the checker's finales and takeovers | They were overlooked, so 5 of 12 new seeds were cut short after a site had lost its disks. They get `--allow-missing`, which waits for all that `wait` did before. A version that may not be missing still breaks `NoLostSave`, as `a_note_is_safe_once_the_fleet_has_settled` shows | Accepted, by a reader. They wait for what they did when they were written, and the final trees are judged as before |
| `restore-since-goes-by-arrival` | Only the setup. It stepped the clock and restarted the node, to stand for two hours that pass. A node now remembers a step until the next boot, so the story removes that memory too | As strict: the steps that are judged and their verdicts are the same |
| `damage-beyond-a-thousand-files-blocks-waits` | Its wait could no longer succeed, so only its second check could pass it. The wait gets `--allow-missing` | Stricter, by a reader: the wait counts again, as it did before `wait` named missing versions. Files that stay incoming still make it time out |

## Halves of streams, and of scripts' output

| Test | Change | Verdict |
|---|---|---|
| `samba-socket-trusts-its-callers`, and the unit test in `samba/wire.rs` | The protocol is now 2 and has a twelfth verb. They greet with 2, and take 1 for the other protocol and 13 for an unknown verb | Accepted, by a developer who did not write it. Each still tries one protocol and one verb that the node does not know, and demands the same refusals |
| The simulator's `unfinished` tests | A silence may no longer log a close that need not have been the last. Their program writes at offsets, so its saves are now patches, as the mount's are. As appends they made the file a log | Accepted, by the same. The log is now checked against fewer versions that count as finished, which is stricter. The mount labels such writes as patches too. Saves of logs are no longer among these sequences, and were so only by mistake |
| `marked-file-stays-behind-after-move` | It also demands that the marked file is in the new folder at both sites, and goes when the file is finished | Stricter, by the same: the old check stands, and two are added |
| `samba-client-that-leaves-finishes-nothing` | It demanded that half a change keeps the name beside a colleague who has only opened the file, which [a verdict](verdicts.md#single-records-through-smb) calls a wrong answer. The same steps must now leave the old version and a copy with the half. A further file, whose record the colleague has read, has the old check | Accepted, by a reader. A wrong answer is traded for a listed copy, the steps are the same, and the old check stands where the record was read |
| `marked-file-stays-open-after-another-sites-chmod` | It was a known failure. A marked file is now its owner's alone, so the other user no longer reads it first, and the owner must. The control is gone | **Refused as written**, by a reader: the check of the real file, after the `chmod` has arrived, had been dropped. Accepted with 83e76fe9, which puts it back |
| `idle-writer-lets-half-a-change-stay` | It was a known failure. It waits up to 30 s for the old version, and not 5 s, and also demands that a record which was read stays | Accepted, by a reader. The half would stay for good, and no speed is promised. So is the line in the limits: such a client sends the same requests either way |
| `closed-file-of-dead-node-still-travels` | If the kill came a second or more after the close, the save may be a copy | Accepted, by a reader. The manual promises the name only within that second, and the new bytes are still demanded at both sites |

## The simulator's turns

| Test | Change | Verdict |
|---|---|---|
| Every history of the simulator | At most one for each core runs at a time, and its 120 s begin with its turn. Before, a dozen tests each ran 32 at once, and beside other work 40 seeds passed the limit. The limit, the seeds and the checks are the same | As strict, by a reader: the limit is there to catch endless loops, and each history still has it. A turn is given back also after a panic or a timeout |
| The checker's `WholeVersions` | A clean stop in the middle of a write leaves the half under a marked name. The checker allowed that for a new file, and not for a save's temporary file, so seed 3 failed when its arbiter read one. It now allows exactly that: the same save's bytes, a marked name, a clean stop, a failed `write`. A new test accuses a kill, and the document's own name | Accepted, by a reader. It allows only the listed copy that the manual promises. Under the document's name a half is judged as before, and so it is after a kill |
| `a_site_that_was_rebuilt_while_at_sea_keeps_its_unsent_saves_for_a_rescue` | Its last `wait` is beside a missing version. It gets `--allow-missing`, and a plain `wait` must now fail and name the file | Stricter, by a reader: the flag waits for all that `wait` did before, and the plain one must exit 1 and name that one file |
| `an_exclusive_file_is_a_lock_that_is_lost_only_once_its_name_is_taken` | Its node was given up while it ran on, and now is back at once, with its file. The setup keeps it out of the site log until its neighbour has taken the name. The assertions are the same | As strict, by a reader. A name can be taken only while its node is silent, as the manual says, and the setup now makes sure of that. The other lock still has to survive the same silence |
| The checker's `NoNeedlessConflict`, and its listing of claims | A stop between a claim's write and its close leaves a marked file, and one between a ledger's write and its unlock a conflict copy. Each such call that lost its mount now explains one copy and one record, and a marked claim counts as not made. A new test accuses a second copy. A reader traced both; no run has met them | **Refused in one point**, by a reader. The claims are accepted: the manual promises that marked file, and an acknowledged claim under a marked name still counts as lost. So is a ledger's copy after a failed `write` or `unlock`. But `unfinished_items` also excuses one after a failed `close`, when the unlock has already saved the line, and that copy would be a bug. Accepted once a ledger's steps are only `write` and `unlock`, and a test accuses the copy after `close` |
| `catch_up` of the kept fleets | Two of them were made with three lost files, which `wait` now names, with status 1. That exact message is accepted, and no other failure | Accepted, by a reader. The node makes that message only after its whole wait has succeeded (`Request::Wait` in `control/answer.rs`), so a timeout, another error or any other missing file still fails, and `is_as` still demands the three records. It allows the message and does not demand it: the rebuilt site's test above does. Three fleets have those files, not two: 55, 55-grown and 56 |

The refused point is mended as the reader asked: a ledger's failed `close` explains no copy, and a test accuses one.

## Chance failures

| Test | Change | Verdict |
|---|---|---|
| The checker's `NoWaiting`, in WAL mode | It accused any wait of 21 s, while the manual allows 17 s for each turn and `long-first-turn-uses-up-the-wait` demands a wait of 25 s. The 21 s now begin afresh when the record proves that one neighbour's turn passed to another's: for at most 17 s of that turn, and once at a site of three. Behind one turn nothing has changed. Four new tests have both sides of each bound | Accepted, by a reader. The old check accused what the manual and a story demand. It is looser only for that wait, needs a proven handover, has a cap, and four tests accuse beyond it |
| The checker's wait for its clients | "A client's call has not returned after 30s" also accused a row of 40 commits that all returned. Bookkeepers now have the 180 s that they have in a finale. `NoWaiting` judges each of their calls, returned or not | Accepted, by a reader. The 30 s were meant for one call. Each call keeps its limit, and a hang still fails |
| The checker's last chance | A hoard's cut outlasts the deadline, and a takeover "never succeeded" while the checker itself still cut the heir off. The 75 s now count from the end of that cut. The hoarder has its 180 s, as before | Accepted, by a reader. No fleet can recover while the checker cuts it, and the 75 s are the same |
| `readers_at_both_sites_…`, and its twin | The wait for 15 commits was a second reader, and two that always overlap keep the new version out, as the manual says. For 10 s all is as before. After that both pause together for 150 ms between tries. The limit and the checks are unchanged | Accepted, by a reader. It demanded a swap under locks that never lapsed. The readers' load is a little lighter after 10 s, and no assertion has changed |
| `many-merged-directories-stop-the-link` | Its session has a greater weight with the scheduler. Its work and limits are unchanged | Accepted, by a reader. It gets no more than on an idle machine, though the stories beside it get less. Where the weight may not be raised, it is played as before |
| `fsx_passes_100_000_operations`, and the runner's limit on silence | The 600 s that every script has, to catch a hang, judged the speed of its 100,000 calls: they took 568 s in a whole run. The calls, seed and verdict are the same. It now fails after a minute without a read or a write, and a test program may go 20 minutes without a verdict, as on small machines | Accepted, by the auditor. The calls and their verdict are the same, and a hang is caught sooner. It is **not as strict** on speed, which it no longer bounds below 20 minutes. Any other stuck program still fails, ten minutes later |
| `marked-file-stays-open-after-another-sites-chmod` | The check that its reader put back used a `wait`, which by design lasts while the file is open. It now waits for the refusal itself, and judges again after the close | Accepted, by the auditor. The refusal is still demanded while the file is open, within 60 s, and now also after the close |
| The checker's `NoNeedlessConflict`, for a save that has outlived a delete | A neighbour's save that was under way outlives a delete, but the check allowed that only if that very version remained. In short seed 2 its author read it again 17 s later, and saved a successor. A version made from it now counts too. A new test accuses a delete on the same node, an earlier save's, and a later delete | Accepted with the bound in the next row, by the auditor. The record was innocent, and holds when it is judged again. As written, a save that returned late also excused a delete that came after its successor |
| The same | An older version counts only if the delete had begun before its successor was made. A new test, which the row above fails, accuses the late save's case | Only stricter than the row above, and it excuses nothing new. Written by that row's reader |
| The checker's `WholeVersions`, for the copy that a busy backup leaves | That copy must hold the draft, and `NoNeedlessConflict` demands so. In short seed 1 the backup caught `> file` between its two closes, so the draft was empty, and this check accused it. A conflict copy may now be empty if such a save was under way during a backup that has been restored. A new test accuses a save that had ended, and one that empties nothing | Accepted, by a reader. It lets more pass, but only the copy that was already allowed, for one pattern, and only if a restored backup caught that very call. No check for a loss changes |

## A broken rewrite's copy

| Test | Change | Verdict |
|---|---|---|
| The checker's count of a moved file's versions | A stop broke a rewrite off, a mover deleted the copy, and seed 3 failed because the file itself stayed. Each broken rewrite now explains one conflict copy, which is deleted or stays apart from its file. A new test accuses both after a finished rewrite | **Refused on one point**, by a reader. The old count was wrong, since the copy is another file (rule 2), and the check for a loss is untouched. But one broken rewrite is spent twice: it excuses a copy's delete in `deleted`, and also a copy that stays in `count`. So at one site, a copy whose delete was acknowledged may come back unaccused, beside its file or after both were deleted. That is a wrong answer, which the old count accused. Acceptable once the excused deletes and the excused copies together number at most the broken rewrites (a delete that a concurrent change may undo aside), and a test accuses both stories |

That point is mended as the reader asked: at one site a broken rewrite explains a deleted copy or a remaining one, never both. A test accuses both stories.

## Databases' logs

None applies to a file without a log's note, which only the seeds from 2^55 make.

| Test | Change | Verdict |
|---|---|---|
| The simulator's `Posix` | It does not see a note, and lets the call that makes one move that log | Accepted, by a reader. No program sees notes, only that one inode may move, and `Reference` still says where to and compares the note |
| Its `Reference` and `Records` | A log with a note is named after its version, and has no record of its own while it lies beside that | Accepted, by a reader. The rule changed in both, and the comparison is still exact |
| Its contents | A text that ends in `#` has 512 bytes | Accepted, by a reader. No other seed draws one |
| Its `Posix` | A stale editor that displaces a database may move the logs that name it, to the name beside that copy and no other | Accepted, by a reader. Only a log that names the displaced bytes may move, and `Reference` still says where to |
| Its `NoLostSave` | To delete one version's log is no choice of another version's. A save that nobody deleted must still stay | **Refused as written**, by a reader. It left out every copy with a note, also a rival log of the same version, which is a true side of a conflict. Accepted with fab84a44, which counts that one again. The same reader had suggested its form |
| Its `LateBytes`, in an adoption | A log that is still shown, under a conflict name, may leave its name before a rival has landed | Accepted, by a reader. The same version must still be shown, and a log must not lie beside another database |
| `database-loses-its-name-before-its-log-is-copied` | It demanded a guess that loses rows in `log-joins-a-conflict-copy-that-was-just-copied-in`. The story is the same. Now the log must be listed and change neither side, and the old verdict must hold once it is moved beside the copy. That trades a loss for a listed copy | Accepted as a trade, by the auditor. By itself it is **not as strict**, but the old story and verdict stand, as the known failure `conflict-copy-lacks-log-that-was-copied-late`, and the README lists that |

## The console's address

| Test | Change | Verdict |
|---|---|---|
| `tools/e2e/tests/browser.py` | It makes two kinds of request without the browser. They go to `127.0.0.1`, as before, though the printed address has a name under `localhost` | As strict, by a reader: they reach the same socket with the same headers as before, the browser opens the printed address, and no assertion has changed |

## The risk `outside-programs`

| Test | Change | Verdict |
|---|---|---|
| The lab, `lib.sh`, `run-tests`, `older-kernel-reads-zeros` | They accept the new risk too, since each story has process ids of its own. No check has changed | Accepted, by a reader. A story's programs share its node's process ids, so none meets the risk |
| `unfit-machine-is-served` | It also demands that a node in a PID namespace is refused. Its other starts accept that risk if the story has such a namespace | Stricter, by a reader. That refusal to start is what takes copies from outside the namespace off the known issues. Whoever accepts the risk can still get zeros |

## The gate

| Test | Change | Verdict |
|---|---|---|
| `dead-node-maps-closed-file` | It no longer demands that a running program outlives its node. A unit test checks which files keep their pages | Accepted, by a reader. That depends on timing, as the manual says, and is no loss or wrong answer. No story shows it now |
| `ring-splices-zeros` | The race of 15 s is gone. Each of four ways must be refused or leave the cache unused, and a read through the ring must work. It holds unplayed on a kernel that has the risk `mixed-reads` | Accepted, by a reader. A wrong answer is traded for a refusal, and zeros can come only from the cache |

## Rights and clocks

| Test | Change | Verdict |
|---|---|---|
| The simulator's reference, and one literal in `stalls.rs` | It learns `Lapse`, `InLayer`, a guard's `is_open` and the two limits on set-id bits | Accepted, by a reader: for histories without those it gives what it gave. It shares `limit_for` and `limit_for_new_group` with the program, so only the stories in `privileges.rs` judge those two |
| `open-file-is-moved-out-of-closed-folder`, `folder-that-was-seen-open-stays-passable` | The first also judges reads before the save. In both, an unreadable file no longer hides a match in another | Stricter, by a reader |
| `restore-since-ignores-other-sites-clock` | It waits until the other site has been heard, before the stop and after the boot. The limits now say that a witness must be heard | Accepted, by a reader. Until then a node cannot tell a step from a longer outage. A restore straight after the boot is no longer judged |
| `restore-since-ignores-former-leaders-witness` (61d4b015) | Its first draft killed the site, started two nodes of three, and hung. It now stops the site cleanly, starts all three, then stops the former leader, and gives the next save 90 s | **Not as strict,** by a reader. The verdict is the same, but the former leader now runs after the boot, so a leader that never returns is untested. The hang fits the documented wait for all nodes after a power cut, and was not traced |

## Old bytes at a cut-off site

| Test | Change | Verdict |
|---|---|---|
| `cut-off-site-gives-away-old-bytes` | It demanded what [no system can do](verdicts.md#trust-and-what-no-system-can-do), and was expected to fail. The story is the same. The one read at the cut-off vessel is no longer judged. Now the `chown` must succeed, and after the cut Ola must get the clean bytes at both sites, and the old ones from neither history | Accepted, by a reader, and so is the argument: the vessel is the same whether or not Kari has saved, and may not refuse the `chown`. All that can be demanded now is |

## Damage beyond parity

| Change | Verdict |
|---|---|
| Damage packs beyond their parity in the tests of what follows a loss. Each does its old damage, and then calls `beyond_parity`, which zeroes the seal of each stripe that was hit. Two damage below the file, and cannot: `bad-sector-stops-node` now fails four sectors, and `verify-reads-the-cache-not-the-disk` spoils three. `sweep-destroys-what-is-under-an-unreadable-list` also steps over seals to find its list. No verdict has changed | As strict, by a reader. Each does its old damage and more, and without that most would no longer meet a loss |
| Give a lone node's parity its room in two tests of capacity. `deleting_frees_a_full_primary_while_a_vessel_is_away` demands 120 MiB of a disk of 192, and with parity 116 fitted. Its disk, and that of `one_file_can_use_nearly_the_whole_disk…`, is now 7 MiB larger. Their loads and demands are as before. **That is a cost, and not as strict:** a lone node holds up to a sixteenth less | Accepted as a trade, by a reader: a loss for an earlier `ENOSPC`. It is **not as strict** on capacity. The disks grow by just the sixteenth that the manual names |

## Withdrawals, locks in units, and the simulator's clock

| Test | Change | Verdict |
|---|---|---|
| The reference, for a revived version that the primary has let go of | It leaves the version out wherever the site says that it has withdrawn it | **Refused as written**, by a reader. To trade a taken-back `committed` for a wait is allowed, but a site could have hidden such a version at any place and any level. Accepted with the bound in the third row |
| The reference, for an entry in a unit | It holds the entry if the site says that it waits for a lock, and that lock exists | **Refused as written**, by a reader. Any lock, anywhere, excused any entry in any unit. Accepted with the bound in the third row. That an entry *must* wait is demanded only by its two stories, and was demanded by nothing before |
| Both of those (`check/waits.rs`) | A version is withdrawn only at level 5 (now 6), and only from a place at which the site has just shown it. An entry waits only for a lock on a name that it or another held entry of a unit changes, or on that name's database or log | Accepted, by a reader. Both are stricter than the site's bare word. One lock still excuses every held entry of a unit, if one of them changes its name |
| `CommitIsFinal`, `Records`, `Convergence` | The excuse for a revived version now needs a lock, a draft or level 4. Forgetting may change no author, and settled sites must name the same | Stricter, by a reader |
| `VoidKeys` | `Lapsed` counts as word about bytes, like the `Missing` that it follows | Accepted, by a reader. It changes no file |
| The reference keeps namesakes apart in `Quarantine/` (464a5e52) | It follows the rule of c2256cb5 | Accepted, by a reader. The comparison is still exact, and merging would join two private folders |
| The reference, for a version that a lasting record keeps | A successor that the site has shown goes on hiding it after being forgotten. The reference had expected a restored site to show bytes that it had long replaced | Accepted, by a reader. The old reference demanded a step back, and the comparison is still exact |
| `Terminates` | Its 120 s leave out the time that the seed's thread waits for a processor. One that sleeps fails as before, and a new test has one spin | Accepted, by a reader. The limit is there for endless loops and deadlocks, and both still use it up |
| The reference, for a directory that has yielded | It stays behind the file whose name it wants, as it did before logs were sorted by their standing. Three older tests of thefts demand that | Accepted, by a reader. It restores a rule, and the comparison is still exact |

## A write at the old version's end

`resumed-upload-is-added-to-old-version` forbids a write that two older stories demanded: the same requests, from a client whose rewrite was broken off. A mixture is worse than a refusal.

| Test | Change | Verdict |
|---|---|---|
| `samba-client-that-returns-finds-its-writes`, the file `appended` | The write must now be refused, and must leave the old version as it was. After a read, the same write must work. The demands on the result, and on needless copies, are as before | Accepted as a trade, by a tester. It is **not as strict** on availability: a write that had to work must now fail once. It is stricter on the old version, which is read back whole, and every demand on the result stands |
| `samba-save-after-lost-connection-gets-the-halfs-bytes`, the file `longer` | Likewise, and the new length must not reach the old version | Accepted as the same trade, by a tester. Only the one error counts as a refusal, the old length is checked through a new open, and the final bytes and the control are as before |
## Retiring a site whose saves are only announced

| Test | Change | Verdict |
|---|---|---|
| `lost-new-file-leaves-no-record`, `old-version-comes-back-open`, `retired-sites-bundle-brings-no-missing-save`, `relayed-save-is-given-up-behind-cut` | Each retired a silent site with an incoming save, which the manual says is refused, and now is. They pass `--lose-history`, and demand all that they did | Accepted, by a tester. The flag only lifts the refusal, which `retiring-passes-over-announced-saves` demands, and every later demand is unchanged |
| `a_retired_site_is_refused_and_waited_for_no_more…` | Likewise. It first demands the refusal, with the file's name | Stricter, by a tester, who read it and did not run it. A real fleet's refusal has those words |
## An emptying that takes an overwrite over

| Test | Change | Verdict |
|---|---|---|
| `file_state/tests/model.rs` | A handle that empties a file which is empty only by the other's unfinished overwrite now counts as having cut bytes. So its first append no longer makes the file a log that is whole by itself. Half a version is judged in more cases, and "a whole version is held back" in as many fewer | Accepted, by a tester. The model follows the new rule 3, and no check has changed. It is stricter on halves, and excuses a hold or a break-off only for the handle that takes over. It has no refused writes, and `refusals.rs` stops at the first finished version and ignores what becomes of other handles, so neither sees [the emptied log](bugs/log-emptied-twice-on-full-disk-stops-its-daemon.md) |
## Three chance failures

| Test | Change | Verdict |
|---|---|---|
| The checker's `WholeVersions`, for the copy that a busy backup leaves | The excuse for an empty copy is gone, so the check is again that of a7fbd9a3. Its test now demands the accusation in all three cases. [The product is mended](bugs/restored-site-leaves-empty-copy-of-finished-save.md) | Only stricter |
| `removal-after-full-disk-drops-history`, `removing-a-silent-node-drops-history` | Each had to cut a node off in the 0.8 s between `recover` and its getting its vote back. With a `sleep 5` there the first always failed, since two voters with one cut off have no majority. That node's log is now made immutable just before `recover`, so it cannot become a voter. With the same `sleep` it holds. The cut and all verdicts are unchanged | Awaited |

## Carried versions

| Test | Change | Verdict |
|---|---|---|
| The reference, for `NeverEarly` | A version that only carries its original's bytes, and has claimed no name, has its CSNs if that one has. `saving-one-part-takes-shapefiles-commit-back` demands that. The reference checks that the bytes are the same, and what it demands of the primary's bytes is unchanged | |
| `unfit-machine-is-served` | Where the node had a mount namespace of its own, the story's save went to the bare mount point, which now refuses it. It saves through the node's own view, and so reaches the tree in every case | Awaited |

## A disk for every test program, a name for every failure, and an independent reference

The runner was tried with the real Makefile and scripts, a mock `cargo`, mock test programs and one-line stories. The rest was read, and not run.

| Change | Verdict |
|---|---|
| Each test program runs under `scripts/isolate`, with `CI=1` | As strict, by a reader. Phases, lanes, filters and limits are unchanged, every test that could skip itself now fails instead, and stories fail without root. Two things are gentler: a story's or program's `flock` is its own, and a machine with under 30 GiB free and more memory keeps the images in memory, where a sync is quicker |
| Every failure names itself | Confirmed, by a reader, for a story that shows, one that cannot be tried, a test that fails, hangs or aborts, a checker's seed, a lint, a traceback, and the run's limit in the stories, a program and a build step. Only `make`'s own error line follows the names |
| Old releases, tools, linters and Samba's headers are cached outside the clone | Accepted, by a reader. The linters and the headers were made in an empty cache, the Rust builds were not. Samba's build dependencies are installed only together with the headers, so the cache must not outlive the machine's packages |
| The reference works out withdrawals, and which entries must wait for a lock | Stricter, by a reader. The site was free to withdraw or not, and to wait or not. Now both are demanded, and nothing asks `is_withdrawn`. The narrower `is_given_up` serves only that |
| What the simulator still takes from the product | The level. Any further wait for a lock, from `lock_awaited_by`: its bound compares names without their folders, lets one held entry excuse the others, and lasts while the site counts any left database or overdue look. That is as before, and wider than the two cases that `check/waits.rs` names. The shown tree, for where a lock is and what has ever been shown. What sealing the drafts gives. The excuses `is_frozen` and `is_held_back` for `committed`. And `stranded`, for what `settle_without` fetches |
| `rotten-old-version-keeps-node-from-being-replaced` calls `beyond_parity` | Accepted, by a reader. Parity would mend its one sector, and the bug would hide. The control and the verdict are the same, and it is still expected to fail. Its `Needs` line still says one sector |
| `FORMAT` and `LAST_LEVEL` in `kept` and `upgrades` | As strict, by a reader. The defaults are the old constants, and level 5 meets the same demands. `LAST_LEVEL=5` needs `tests/defects/runbooks/releases.bash`, which 89d86748 lacks |
| Eleven scripts that judge seconds move from `limits` to `tools/bench/stalls` | Accepted, by a reader. They were never in CI, so nothing leaves it. Their bugs still lack a test that counts work |

The reader found these faults in the runner, and mended them:

| Fault | Mend |
|---|---|
| The test of a parallel `make` raced: the first step could fail before the second started. Alone on three busy cores, that `make` did so 63 times in 100 | `--keep-going`: 0 in 100 |
| The test of the limit failed 8 times in 24 under load. A step that dies of the interrupt at once makes `make` say `wait: No child processes`, and name nothing | Its step is slow to end: 0 in 40. A real step that dies so is still named only as `run::not_done` |
| In a shell's background job the steps ignored the limit's interrupt, and that test failed | The steps inherit the default |
| A story that outlasted the interrupt held up the run past its grace, and no test was named | It is killed after 60 s |
| A process that a step left behind held the output open, and so the run, beyond any limit | Reading stops once `make` has ended |
| A step that quoted another project's `make`, as Samba's does, crashed `whole-run` | Only this Makefile's commands count |
| A test program that exited early with 0 passed, with all its tests counted. That is older | It must print its result |
| A program that aborted while listing its tests lost the names of all other failures | It is named as aborted |
| A hung program's logs went with its disk | It gets 30 s to leave them |

## A doubted length, and a colleague's save

| Test | Change | Verdict |
|---|---|---|
| `nothing_finishes_writes_that_are_in_doubt` (`file_state/tests/doubt.rs`) | It demanded that a doubted length is set aside even after another handle has written and synced. That takes the other's save from the name (`doubted-length-takes-colleagues-save-along`). The other now writes before the doubt, or not at all. A new test demands the opposite for a later write. **For that case the demand is reversed:** the new length stays, as in 0.3.0 | None yet |
| The checker's `WholeVersions`, for the copy that a busy backup leaves | The excuse for an empty copy is gone, so the check is again that of a7fbd9a3. Its test now demands the accusation in all three cases. [The product is mended](bugs/restored-site-leaves-empty-copy-of-finished-save.md) | Only stricter, by a tester. The check does not differ from that of a7fbd9a3 |
| `removal-after-full-disk-drops-history`, `removing-a-silent-node-drops-history` | Each had to cut a node off in the 0.8 s between `recover` and its getting its vote back. With a `sleep 5` there the first always failed, since two voters with one cut off have no majority. That node's log is now made immutable just before `recover`, so it cannot become a voter. With the same `sleep` it holds. The cut and all verdicts are unchanged | Accepted, by a tester. The flag reaches only the log, so the node still has the only copy, and the refusal must still count that one version |

## Two more verdicts

| Test | Verdict |
|---|---|
| `unfit-machine-is-served`, which had saved beneath its mount | Accepted, by a tester |
| The reference's `is_committed_at`, for carried versions | Accepted, by a tester. It is looser only as far as `saving-one-part-takes-shapefiles-commit-back` demands, and the check on bytes is unchanged |
| `nothing_finishes_writes_that_are_in_doubt` (`file_state/tests/doubt.rs`) | It demanded that a doubted length is set aside even after another handle has written and synced. That takes the other's save from the name (`doubted-length-takes-colleagues-save-along`). The other now writes before the doubt, or not at all. A new test demands the opposite for a later write. **For that case the demand is reversed:** the new length stays, as in 0.3.0 | **Not as strict,** by a tester, and accepted as a trade: a synced save must keep its name. But a later write was judged in every order of four events, and is now judged in four sequences, all with a sync. Nothing judges it unsynced, and no script shows the length that stays after a refused close. The same rule lets [half a rewrite keep the name](bugs/dropped-rewrite-keeps-name-beside-appender.md) |
| `random-requests-take-effect-in-part` (new in 1aac4530, changed twice since) | It sets other attributes, no longer drops a client that deletes a stream, and takes a file's attributes as it finds them after any step on a stream | **Not as strict** as its first form, by a tester, and no earlier test is weaker for it. The last change excuses every attribute, though Samba has reason to change only the archive bit |

## After the first isolated run

| Test | Change | Verdict |
|---|---|---|
| `history_gives_way_oldest_first_…` | It saves again if a sweep has lifted the disk above 42 MiB free while the oldest version is still there | As strict, by a reader. It reads the free space first, as that reader asked |
| Six older stories | Their temporary folder is on the story's own disk, and the runner gives them the risks that `lib.sh` accepts | As strict, by a reader |
| The reference, for locks | It demands a wait only where the folder's mark is in the log, and was before the command | Still stricter than before it demanded any, by a reader |

## A copy that is made while the fleet settles

| Test | Change | Verdict |
|---|---|---|
| The checker's survey, for `Convergence` | It demanded that everything be committed after one `hawser wait` at each site. A wait answers for what was there when it began, and a site [makes some conflict copies during it](bugs/wait-ends-before-strayed-edits-copy.md). If the survey finds a conflict copy tentative, it now runs one wait and reads that copy's state again. It never does so twice, and every other name is judged as it was first read. A copy that is stuck fails as before. The judge, the load, the seed and the limits are unchanged. **What it gives up:** it cannot tell how old a copy is, so an older one gets that wait too | Accepted by a reader, but **less strict in that one case**. The old demand was wrong, since no wait answers for a copy made after it began. A stuck copy, a state other than `tentative`, trees that differ and every other name fail as before, and no wait's failure is hidden, since the state is read again. But an old copy that the settling waits should have covered now passes if it commits within a minute. To be as strict, note the copies that each node shows before those waits, and give them no second look |

## Kept reports

| Test | Change | Verdict |
|---|---|---|
| The simulator's "the conflicts changed unannounced" | It checked that the counts by directory change only when `conflict_changes` grows, which the kept count relied on. It now checks that the kept conflicts, with their ids and authors, equal a search after every command | Stricter, by a reader. Nothing reads `conflict_changes` any more, so the old check guarded nothing. The new one compares whole lists, and idle commands too. It builds the kept state anew before each command, so it sees neither an error that takes several commands to build up, nor a command in the middle of a refresh |

## Other changes beside those

A reader went through every changed test and check that the authors had not listed.

| Test | Change | Verdict |
|---|---|---|
| `clients_started_by_hand_make_a_history_that_can_be_judged`, `small_batches_share_a_slice`, `a_burst_of_saves_does_not_wait_for_the_log` | Helpers were taken out, a test has moved, and a call has a new, empty argument | As strict |
| `checking_finds_one_changed_bit_in_a_table_…` | It goes on to mend the bit and acquit the store | Stricter |
| The simulator's seeds | No command may read over 4,096 rows | Stricter |
| The simulator's hostile peers | An honest batch is repeated while the answer is `Again` | As strict |
| The reference | It takes the new `Besides` for no change, like `BackedUp` | As strict. It does not judge where one is needed |
| `known-failures` | Lines were only taken off | Stricter |
| `tests/schema/exceptions` | It lists `model::Action`, `rules::Backup` and `hawser::Listing` | By the documented way, and 0.3.0 has no `BackedUp`. But **less strict until `make schema`**: an exception covers a whole type, so no break in any operation of the log is noticed meanwhile. The present difference is one field of `BackedUp` and one variant at the end |

## A failed sync runs alone

| Test | Change | Verdict |
|---|---|---|
| `fail_one_sync` in `tests/defects/nodes/disks.bash` | No other sync of the node runs while the device refuses writes, since [that can turn the whole disk read-only](dependable-runs.md#after-the-work-on-speed). The same sync meets the same error, and no story has changed | Asked of a reader, and not yet recorded |
