# Seeing through compressed formats

## The problem

SolidWorks, Revit, DWG and Office files are compressed inside, so a small edit changes most of their bytes. Between two real saves of a
SolidWorks file, `zstd -19 --long --patch-from` leaves 80%. That command is our floor. `crates/expand` undoes the inner compression,
and rebuilds the same bytes.

## Result

From `cargo run --release --example gain -- 19 DIRECTORY...`, which rebuilds and compares every file. Sizes are ratios to zstd 19 on the plain files, with a long
window and the old version as its prefix. Speeds are of the file as stored, by the processor time of one thread on a **loaded machine**, and leave out zstd.
Expanding includes packing again to check.

| Kept aside | Files | KB | Edits | New | Form grows | Expand, MB/s | Rebuild | Base |
|---|---|---|---|---|---|---|---|---|
| SolidWorks | 24 | 11,991 | 0.30 | 0.58 | 5.5 | 8.6 | 16 | 47 |
| DWG | 16 | 3,496 | 0.55 | 0.85 | 3.7 | 7.6 | 16 | 39 |
| Revit | 5 | 9,155 | 0.26 | 0.55 | 7.4 | 2.6 | 7.3 | 48 |
| xlsx | 22 | 5,327 | 0.13 | 0.29 | 7.3 | 4.7 | 14 | 40 |
| docx | 11 | 1,966 | 0.17 | 0.51 | 6.7 | 2.6 | 9.9 | 49 |
| pptx | 4 | 7,636 | 0.13 | 0.70 | 10 | 2.1 | 4.9 | 263 |
| PDF | 8 | 5,946 | 0.65 | 0.78 | 41 | 1.3 | 2.2 | 21 |
| PNG | 1 | 80 | 0.02 | 0.55 | 9.8 | 0.1 | 0.1 | 34 |
| JPEG | 10 | 452 | | 0.82 | 0.8 | 1.5 | 3.6 | |
| LAS | 8 | 21,404 | | 0.48 | 0.2 | 28 | 198 | |
| XYZ | 1 | 1,697 | | 1.00, then 0.29 | 0.4 | 28 | 171 | |

The XYZ file has a column of words, and at first was not taken for a table. We then asked for 80% of numeric characters instead of 95%, so its second figure
is not a blind one. Nine files that their repository had encrypted were dropped after the first run; with them Revit's edits were 0.37, and JPEG 0.99.

| Tuned on | Files | KB | Edits | New | Form grows | Expand, MB/s | Rebuild | Base |
|---|---|---|---|---|---|---|---|---|
| SolidWorks | 33 | 12,000 | 0.21 | 0.64 | 6.6 | 6.7 | 14 | 39 |
| DWG | 24 | 9,644 | 0.54 | 0.72 | 7.6 | 5.1 | 12 | 35 |
| Revit | 10 | 11,391 | 0.23 | 0.59 | 6.9 | 3.2 | 8.8 | 44 |
| xlsx | 40 | 1,462 | 0.46 | 0.73 | 2.7 | 3.3 | 8.5 | 75 |
| docx | 4 | 479 | 0.36 | 0.67 | 9.4 | 2.8 | 8.5 | 89 |
| pptx | 4 | 9,464 | 0.75 | 0.75 | 6.0 | 1.6 | 4.3 | 179 |
| PDF | 11 | 5,994 | 0.55 | 0.84 | 3.3 | 1.9 | 4.8 | 79 |
| PNG | 40 | 5,464 | 0.35 | 0.85 | 12.5 | 1.9 | 5.6 | 28 |
| JPEG | 32 | 5,998 | | 0.79 | 0.8 | 2.1 | 4.2 | |
| LAS | 13 | 2,243 | | 0.55 | 0.2 | 24 | 170 | |
| XYZ soundings | 1 | 2,180 | | 0.41 | 0.3 | 28 | 125 | |

Edits are successive commits on GitHub, or a file and the backup beside it, drawn with a fixed seed. No file is over 4 MiB, and none is a ship designer's.
Kept aside were psas/sw-cad-airframe-nsr, joshvillbrandt/Mecanumbot-CAD, OpeningDesign/Sports_Complex, ECE411Team15/Speedometer, amy-zyhhh/bishe,
CristinaIonescu2002/GAC, PDAL/PDAL, and the magnetic survey of fatiando/verde. Most of the rest are from psas/sw-cad-airframe-lv3.0, oostn/steel-portal, other
repositories of OpeningDesign, madvoid/LEMSv2, CollinHeist/CropTop, laspy/laspy and fatiando/verde.

A gzip of 1.03 GB, with 2.96 GB of text, expands in 146 s and 131 MB of memory. It rebuilds in 61 s and 41 MB, and its base takes 18 s and 75 MB.

**The roofline.** 0.7 floors at 20 Mbit/s asks for some 4.5 MB of files a second. Eight cores expand 20 to 60. But zstd 19 gets through 2.5 MB of form a second on
each, which is 3 MB of files in all. So the level of zstd is the bottleneck, and we stopped making this part quicker. Its own limit is the writer's search, which a rebuild
must repeat: that is 44% of the profile, and inflating 8%.

## Making deflate again

The figures from here on are from the tuning files, at zstd 9 on both sides. Each cell has the ratio for edits, and expanding's MB/s.

| | SolidWorks | Revit | xlsx | docx | PDF | PNG |
|---|---|---|---|---|---|---|
| Stock zlib alone | 0.26, 8.4 | 1.08, 6.6 | 0.98, 4.5 | 0.97, 5.0 | 0.86, 1.9 | 0.93, 2.3 |
| zlib, then `preflate-rs` (6ecac2fd, before JPEG) | 0.25, 1.5 | 0.31, 0.9 | 0.57, 2.4 | 0.43, 1.2 | 0.59, 5.5 | 0.65, 0.6 |
| zlib, then our matcher with zlib's habits only (before JPEG) | 0.25, 6.3 | 0.30, 2.8 | 0.58, 4.1 | 0.42, 4.2 | 0.59, 2.1 | 0.39, 2.2 |
| Our matcher alone | 0.25, 4.3 | 0.30, 3.3 | 0.49, 3.3 | 0.40, 3.2 | 0.59, 1.6 | 0.38, 1.8 |
| **zlib, then our matcher** | 0.25, 6.5 | 0.30, 3.4 | 0.49, 3.3 | 0.40, 3.3 | 0.59, 1.9 | 0.38, 1.8 |

- Stock zlib fails on Revit and Office. Their streams have extra empty blocks, and Office searches with settings that zlib does not offer.
- We meant to use `preflate-rs`. On SolidWorks, Revit and Office it took about 90% or more of the time spent on deflate, at about 5 MB of text a second. It refused 22% of the PNG bytes. On a long stream in pieces it lost its way
  in the second, and printed to standard output. With it went the only LGPL crate.
- Our matcher is one search with ten parameters. Climbing over them on real streams found the habits of Excel, Word, PowerPoint and Windows' PNG. That cut the corrections
  to a quarter for xlsx, a fifth for pptx, and a sixteenth for SolidWorks. Huffman headers are predicted as well, and stored where that fails.
- Stock zlib stays because its one pass is also the check. It saves no bytes.
- For an unknown writer, corrections reached 32% of the stream. Such a stream stays packed if there is no old version.

Corrections lie in each segment's recipe, ahead of its text. The base has none, so making it is only inflating.

## Streams that did not change

They stay packed, in the form and in the base. Without that, edits were 0.74 instead of 0.49 for xlsx, 0.85 instead of 0.40 for docx, and 7.8 instead of 0.59 for PDF,
since every unchanged JPEG would be recoded and sent. It costs Revit 3%. Giving the base their text as well won 5% for Revit and under 1% elsewhere, for a much larger base, and is left out.

Our first guess was that a JPEG should be recoded unless its scans were the same. But Excel's thumbnails often change only further down, and then one edit cost 16 KB
where the floor was 5. Comparing only the first kilobyte, and asking Lepton to beat zstd by a tenth, took xlsx from 0.58 to 0.49.

## Containers

| Change | Edits before | After |
|---|---|---|
| Revit: sectors in order, page checksums moved aside | 0.60 | 0.31 |
| SolidWorks: the same for its older compound files, and PNG's chunks joined | 0.28 | 0.25 |
| docx: PNG's chunks joined | 0.72 | 0.43 |

Testing every offset for bare deflate held the base to 15 MB/s. It is now done only at the top of a file whose start has such a stream, which gave 39.

## DWG

Counting over real pages showed that writers are greedy, remember only where tokens start, and overlook up to a fifth of the copies, in one file more than half. The matcher predicts the
first two, and corrections list the rest. They are plain counts at the end of the page's text, in the base too, so that they also take part in the delta.
With no corrections at all, edits would be 0.545 instead of 0.587, and new files 0.746 instead of 0.774. That is all that a perfect imitation of AutoCAD could gain.

## Left out

| | Why |
|---|---|
| DWG 2007, which has another code | 1.2% of the bytes of the drawings that we found. Those before 2004 are not compressed |
| Computing Revit's page checksums | They are 0.54% of a file |
| SolidWorks' decoy entries | They claim 4 to 11 KB in each file, but hold only some 40 random bytes each |
| `laz` for LAS; STL; SEG-Y | An earlier trial gave 0.43 against pco's 0.47 for LAS, 0.69 for STL, and 0.82 to 0.88 for SEG-Y. pco serves XYZ as well |
| Numbers when there is an old version | Two recoded versions have nothing in common. A survey that is replaced whole therefore gains nothing |

Expanding can lose: one Revit edit of 13 KB became 33, and one DWG edit of 7 KB became 22. The sender must compare.

## What bounds it

`limits.rs` has the numbers. A compound file or a DWG is held whole up to 256 MiB, which takes about three times its size. A larger Revit file is only searched, and a larger DWG gains nothing.

We first caught panics with `catch_unwind`. That passes every test and saves no node, since a node's hook aborts before anything unwinds. Hence `contain::catch`.
