# Reading the architecture as a newcomer

A model that was new to the code started from [ARCHITECTURE.md](../ARCHITECTURE.md), opened only what that or an opened file named,
and searched only when stuck. It traced one save that meets a conflict, and looked for the places of three changes.
It built and ran nothing, and made none of the changes. It read long files only in part, and saw the functions marked † only as search results.

## The save

| Stage | Files and functions, under `crates/` |
|---|---|
| Close | `fs/src/fuse/adapter.rs` `flush`†, `fs/src/fuse/files.rs` `close_file`, `fs/src/open/closing.rs` `close_by`, `fs/src/open/save.rs` `try_save` and `submit`, `fs/src/locks/lost.rs` `call_unless`† |
| Draft | `site/src/lib.rs` `submit_call`, `site/src/leader.rs` `execute`, `site/src/order.rs`†, `replica/src/command.rs` `execute_for`, `tree/src/local/mod.rs` `call` |
| Entry | `fs/src/open/save.rs` `end_hold`, `tree/src/local/draft.rs`, `tree/src/local/seal.rs` `seal_as_it_is`, `replica/src/writer.rs` `write` |
| Link | `replica/src/exchange/mod.rs` `poll_message`, `wan/src/log/mod.rs` `send` and `receive`, `site/src/remote.rs` `ingest`†, `replica/src/ingest.rs` `ingest` |
| Fork | `replica/src/replay/mod.rs` `commit`, `rules/src/apply.rs` `apply`, `rules/src/saves.rs` `fork` |
| Bytes | `wan/src/fetch/puller/mod.rs` `poll`, `wan/src/fetch/land.rs` `land`, `tree/src/shown/record.rs` `land`† |
| Copy | `fs/src/names/mod.rs` `lookup_for`, `tree/src/view/mod.rs` `lookup`†, `tree/src/view/names.rs` `things` and `copy_name`, `tree/src/shown/conflict_name.rs` `derive` |

## The three changes

| Change | Place | Found by |
|---|---|---|
| The wording of a copy's name | `tree/src/shown/conflict_name.rs` | One step from a named file |
| One extension first in a backlog | `is_used` in `wan/src/fetch/puller/used.rs`, or `is_first` in `wan/src/metered/terms.rs` | Module comments, after opening four files that do not decide it |
| A new alarm | `node/src/alarms.rs` | Guessing the crate |

## Where the reader was stuck

1. At `close`. The path of a save named no file before its last step, and `fs/src/fuse/calls.rs` was a wrong guess. Lists of modules led on.
2. At the alarms, which the page did not mention. A list of modules led on.
3. Between crates: who calls the replica, who seals, where `ingest` and `land` are, and how a lookup reaches the names. This took a search.
4. At `is_first`, and at where a `Wanted` is made. This took a search.
5. At what else a change touches. Searches found the copy's wording in over 160 files under `tests/` and `tools/`, and alarms' kinds in a schema and the alerts.

## What changed

The path of a save now names its code, and the wait for a release. A new table has the three changes.
"Where to start reading" has its 44 rows under seven headings, and links the glossary.
Every path existed, but the simulator's is under `tools/`, and now says so. No second reader has tried the new page.
