# Converting format 2

## The problem

Every hash and signature in a log of format 2 covers a version byte that has since changed, and six of its operations apply otherwise today. The documented way was a new fleet and an import.
Each site has to convert by itself, offline, with whatever part of the log it has.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Translate the log, and replay it | A fleet that is older than its retention has no whole log. Today's rules would also settle old conflicts otherwise |
| Translate the state, and keep tentative entries under their ids | An origin's chain must begin somewhere, and a vessel cannot know where the primary's does |
| Convert only the primary, and have the others rejoin | A vessel could not show its own work until it has a link |
| **Translate the committed state, and log the rest again under a new origin** | Sites with equal commits get equal states, and go on with the log. The others adopt the primary's, comparing only the buckets whose content differs |

The price is that of a restored backup: what the primary had committed unheard is sent twice. Another site's tentative work is logged again too, since its author may never return.

A site's nodes need not agree beforehand. The conversion is a function of the rows, so each begins an empty site log at its old index, and Raft sends the laggards a snapshot.

## What went wrong

- The first version left out the site's clock row. Without one, the first start draws no new origin, and the vessel's next file got an id that the conversion had used. Only a save after the meeting showed that.
- A conflict copy's tag is a hash that covered the version byte, so every copy would have been renamed. A converted fleet keeps the old byte in its genesis. That field, `replica/src/outset.rs` and
  `found_together` are all that the product has for this.

In `fleet-of-format-2.sh`, no site receives over 77 KB after the meeting, of which 41 KB are one unsent file. One node with 121,000 files took 10.5 s, on a loaded machine and lightly optimised.

## What is left

- Forgetting follows the log, so what was superseded before the conversion is never forgotten.
- A crash is told by the control socket that it leaves. A copy made with `tar` lacks that, and would be converted without the commands that are only in its site log.
- A site with a bucket was not tried. Its content directory is left as it is, like any other.
