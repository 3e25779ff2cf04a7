# Return fills disk and refuses saves
Status: open

**Found by** a tester, at a7fbd9a3. [Its rank](../bugs-at-a7fbd9a3.md#the-order) has not been reached.
**How it showed.** A vessel with a small disk has saved 40,000 drawings, and so has the office, under the same names. The vessel's disk has room for its own, but not for both. Once they meet, the office's work takes so much of it that a program which saves one note of 4 kB again and again gets ENOSPC. Without the office's work the same saves all succeed.
**Harm.** Saves are refused because of another site's work.
**Cause, by reading.** Not traced. A guess: entries are taken until a twentieth of the disk is left (journal/full-disk.md), which here is 12 MB. Their rows reach the disk later, and the metadata's journal then grows by more than that. So it probably takes a disk of under about 1.3 GB.
**Test.** `tests/defects/limits/return-fills-disk-and-refuses-saves.sh`, which is expected to fail.
