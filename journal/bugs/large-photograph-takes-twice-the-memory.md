# Making the patch for one large picture can take 400 MB
Status: fixed

**Found by** an independent test of failures that other systems have had.
**How it showed.** A vessel saves a picture of 8,192 by 8,192 pixels in full colour, which has 1.2 MB. Making its patch takes the node 400 MB. The file counts as small, so by the code twelve such can be worked on at once.
**Cause,** by reading. crates/expand/src/jpeg.rs, `recode`: Lepton holds every coefficient, at two bytes for each pixel and colour, up to limits::PICTURE_SIDE. crates/wan/src/fetch/patch/workshop.rs, `for_work`, goes by the file's size alone.
**Fix.** A picture is recoded only if its frame has at most 50 million samples. No base holds a recoded picture, so the form is unchanged.
**Test.** `tests/defects/public/large-photograph-takes-twice-the-memory.sh`.
**Cost.** A photograph of over about 33 million pixels, or 17 million in full colour, crosses at its own size, a quarter more than before.
