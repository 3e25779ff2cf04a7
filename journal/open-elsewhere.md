# Open elsewhere

Nobody can merge two drawings, and nothing told an engineer that another site had one open. The targets: known within 2 s, or 5 s at a vessel; under 1% of
a vessel's link for 2,400 users; no save refused, and no wait for a link.

## Choices

Only the chosen designs were built. The others were dropped on paper.

| Question | Chosen | Not chosen |
|---|---|---|
| Where notices live | Memory | The log: 13 more entries a second, which a returning vessel would have to read weeks late |
| How they spread | Each site picks one source for each other site, and gets differences | Flooding, which sends a vessel everything over each of its three links. Renewed leases: 4,800 standing notices of some 22 bytes every 30 s are 1.4% of 2 Mbit/s |
| What they name | The object, and two bytes of the name's hash | A path, which is several times as long, and is a name that some user may not see |
| How a node knows | It looks at its handles five times a second | A hook in each open and close, which a build would pay for and flood |
| Where the administrator's choice lives | An attribute of the folder that only root can set | A table of the fleet's, which would not follow a moved folder by itself |

## Figures

On a loaded machine, in the lab: three offices at 20 Mbit/s and 150 ms, and two vessels at 2 Mbit/s, 600 ms and 1% loss. Seconds from an open until `hawser status` says so, five times each:

| | Idle | While two sites send 60 MB |
|---|---|---|
| Office to office | 0.8 to 1.1 | 0.8 to 1.0 |
| Office to vessel | 1.0 to 1.7 | 1.1 to 1.2 |
| Vessel to vessel | 1.2 to 3.4 | 1.4 to 1.8 |

The slowest idle ones are each site's first notice, which must first be offered and wanted.

`wan/src/notices/tests.rs` plays 8 offices and 12 vessels, of which 3 are cut off, with the real boards on simulated links. Each of 2,400 users opens a file every six minutes,
and edits it for up to 24. It counts an edit that begins during another site's as a conflict, and supposes that all files are guarded and everybody heeds the warning. It does not count the conflicts
of a vessel's edit with one ashore at another hour of the same absence, which no notice can prevent. The workload is made up.

| Played | Edits | Conflicts without notices | With | Of the busiest vessel's link, both ways together |
|---|---|---|---|---|
| 10 minutes | 3,996 | 74 | 5 | 0.19% |
| 8 hours (`a_whole_working_day`) | 190,181 | 9,061 | 474 | 0.20% |

## What went wrong

- **Sources first went by speed, and then by distance.** The test with random links found a site that had no notices of another within reach (seed 10). Two offices that hear of a site only through a vessel each prefer the other, and both
  then take their offers back. Distance now comes first.
- **"A truncating open" cannot be seen in the request.** Samba overwrites by a plain open and a later truncation, and the kernel drops `O_CREAT` for a file that exists. So just before it refuses, the node reads the call's flags
  from `/proc`, and lets it pass if it may create or if they cannot be read. Windows' `TRUNCATE_EXISTING` has no such flag.
- **"It had the file open already" would have ended the warning at once,** since a program that is refused opens the file read-only. So a refusal is remembered, but only while the notice stands:
  a program that began to edit while the link was down must be able to save when it is back.

Behind Samba a machine is one process, so a preview in Explorer counts as having had the file open, and that machine is not warned. We kept that, since the other mistake refuses a save.
