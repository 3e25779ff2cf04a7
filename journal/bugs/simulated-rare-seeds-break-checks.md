# In the simulator, rare seeds break other checks
Status: open

**How it showed.** In [new seeds](../new-seeds.md). None is traced to its cause, so each may be the fault of a check. What is said of them comes from their traces. The histories are `tools/sim/tests/open/seed-N.ron`.

| Check | What happens | Seeds |
|---|---|---|
| `Unread` | A delete or a rename removes another site's version and leaves no record. In the first, that user had read it under another name. In the second, a restored site deletes what the fleet has deleted and forgotten | 9007199994743515, 18014400323224858 |
| `OwnSaves` | Another site keeps a copy under the name. The copy's author sees it go before the name has its bytes | 70369484180974 |
| `Bytes` | A version is listed as missing, though a site has those bytes. An empty one has replaced it, and that is rightly shown | 18014399249488776, 70369484183002 |
| `Convergence` | A site with a hub does not get the whole log of a fleet that keeps no history | 2199763257864 |
| `NoSupersededSave` | A move keeps a version whose backup another site has written over | 2199763258804 |
| `SameFile` | A save by rename does not keep its file, or another site fills a vacated name | 9007201068485933, 4503600367370833 |
| `Records` | In a marked folder with a lock, a kept directory has no record. **A regression**, from entries that wait for locks | 9007201068486451 |
| `Records` | Forgetting drops the record of an edit against a delete | 1100251632717 |
| `LateBytes` | An entry is held that the reference admits, or the reverse. The first has a lock in a git directory, and is **a regression** | 9007199994745683, 740000305, 2199763257008 |
| `Reference` | Equal parts of a shapefile show as one where the reference has two, after a restore. **A regression**, from layers | 9007201068490734 |
| `Reference` | A site shows another version or name | 3299274884427, 1125900646845583 |
| `Posix` | An append to a name that two sites have filled differs from the model | 2251800553685496 |
| `LateBytes` | A delete at the name of a locked file's log is not held, if its marked folder is removed in the same batch. The reference has only lately begun to demand such waits | 9007199254744231 |
| Several | 9 of [the 17 that failed at a7fbd9a3](../simulated-at-a7fbd9a3.txt) still do. The other 8 pass, by which change is not known, and are kept as histories | 8100000994, 8100003067, 8100004580, 8100004028, 8100004720, 8100006701, 8100007878, 8100012988, 8100013396 |

**Test.** `tests/defects/simulated/simulated-rare-seeds-break-checks.sh`, which is expected to fail. It stops at the first history that does.
