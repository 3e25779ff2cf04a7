# Compressing patches harder than zstd

## The problem

Real drawings crossed in 0.48 floors of bytes and 0.58 of time, against a target of 0.5. The link was full, so only fewer bytes could help. zstd's hardest levels
had no more to give, and took 200 MB a thread. At 2 Mbit/s a coder need only make 250 KB of patch a second, which is slow enough for context mixing.

## The design

`crates/squeeze` copies long repeats, as zstd does, and predicts only the rest, bit by bit. Six contexts and two *echoes* vote: the byte that the last copy would have
gone on with, and the one that followed the last eight bytes before. A library coder (xz, PPMd) was not tried: we wanted the base as a predictor, and not only as a dictionary.

These are the forms of the [tuning files](expanding.md), every fifth without its base. Sizes are against zstd 19, and times are processor seconds on a **loaded machine**.

| | SolidWorks | DWG | Revit | xlsx | docx | Seconds |
|---|---|---|---|---|---|---|
| zstd 19, KB | 3,266 | 1,930 | 2,496 | 440 | 49 | 61 |
| zstd 7, the usual level | 1.21 | 1.14 | 1.29 | 1.08 | 1.15 | 2.3 |
| First try: copies from 32 bytes, or 64 at a new distance | 0.819 | 0.898 | 0.836 | 0.936 | 0.873 | 32 |
| From 64 and 160 | 0.844 | 0.908 | 0.886 | 0.943 | 0.887 | 43 |
| **From 16 and 32** | 0.813 | 0.899 | 0.840 | 0.928 | 0.867 | 23 |
| First try, but **learning nothing from near hits** | 0.812 | 0.896 | 0.824 | 0.933 | 0.869 | 29 |
| Both, with a faster mixer and half the slots | 0.805 | 0.897 | 0.833 | 0.926 | 0.866 | 23 |
| That, with **an echo of eight bytes** for six | 0.811 | 0.900 | 0.828 | 0.929 | 0.870 | 20 |
| That, with **the two bytes before the last** for order 3 | 0.807 | 0.879 | 0.832 | 0.927 | 0.868 | 20 |
| That, without the context for numbers | 0.821 | 0.898 | 0.852 | 0.925 | 0.861 | 22 |

We expected fewer copies to compress better, and they did worse: the model has never seen the base. Seven other contexts each changed the total by under 1%.

## What it costs

Undoing takes as long as doing, so the receiver now spends about 35 processor seconds on 50 MB of files. A wish therefore says how many threads its asker has.
One with too few gets zstd 7, and a hard patch that lies ready is not offered if plain blobs would come sooner. zstd's two hard levels are gone; 38ccab47 has them.

## Parcels too

Content is 86% of a returning vessel's bytes, and zstd had no more to give. [PPMd was turned down](catch-up-bytes.md#designs-that-we-passed-over) because it won only on the benchmark's text. This coder wins on every real format tried.
Sizes are against zstd 17, for up to 2.5 MB of each in messages of 32 KB. The models are Debian's `occt-misc`. The first row had up to 4 MB.

| Contexts besides orders 1, 2 and 4 | STEP | IGES | BREP | STL | Soundings | DWG | C++ | Python | A program | The benchmark's text |
|---|---|---|---|---|---|---|---|---|---|---|
| Those of patches | 0.83 | 0.77 | 0.93 | 0.88 | 0.64 | 0.94 | 0.88 | 0.91 | 0.88 | 0.84 |
| Echoes, numbers, the word | 0.82 | 0.77 | 0.92 | 0.89 | 0.64 | 0.92 | 0.86 | 0.88 | 0.91 | 0.78 |
| Echoes, the word, the pattern of letters and digits | 0.80 | 0.75 | 0.90 | 0.91 | 0.62 | 0.93 | 0.85 | 0.87 | 0.94 | 0.74 |
| The same, with a quarter of the slots | 0.81 | 0.76 | 0.91 | 0.91 | 0.65 | 0.94 | 0.89 | 0.92 | 0.98 | 0.87 |
| **Numbers, the word, the pattern** | 0.81 | 0.76 | 0.90 | 0.90 | 0.65 | 0.91 | 0.85 | 0.87 | 0.91 | 0.73 |

The contexts were chosen on these same files, and the benchmark's text (here a copy of its generator) gains more than most real ones. One processor makes 280 to 830 kB of output a second,
so it just feeds 2 Mbit/s with nothing but text. The receiver needs as much, which the sender cannot see: so it consents, and takes that back when it falls behind (`wan/src/fetch/consent.rs`).
On starved cores the first version sent 9% fewer bytes and was no quicker, so it now works two parcels ahead.
