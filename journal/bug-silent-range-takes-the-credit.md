# A very busy range that falls silent holds up its neighbours for a second (open)

**How it showed.** With 10,000 writes a second to a range that answered nothing, 5 of 163 writes to a sound range of the same node were refused, and a quarter waited for up to 1.3 s.

**Cause.** A range counts as silent after 200 ms. The calls that were sent to it until then keep their credit for about a second more, and can be all that the connection has.

**What was tried.** [Later calls take no credit](admission.md#a-silent-range-took-its-neighbours-credit), which mended most of it. To give back the credit of the earlier ones has not been tried. It must not open
[a way round the credit](admission.md#a-way-round-the-credit), since a busy range seems silent too. A fixed share for each range would slow a client that uses only one.

**Test.** `TestARangeThatFallsSilentUnderLoadLeavesCreditToOthers`, which is expected to fail.
