# Shelves kept values that smaller ones had replaced, and large values that were deleted among small keys

Status: fixed.

**How it showed.** An independent test of storage replaced 800 MiB in values of 50 KB by values of 1,000 bytes. After 130 idle seconds the files still had 1,018 MiB.
It also filled disks with one value of 500 KB to each 400 small keys, and deleted the large ones. Nothing came back, and the cluster stayed full.

**Cause.** Nothing counted what an overwrite hides in a base, and a delete was taken to free a pair of the mean size.

**Fix.** Shelves that have been written are surveyed in turn. A survey takes 128 places that are spread evenly over the base's *bytes*, reads those of their blocks that have a later key, and adds up by how much the pairs there have shrunk.
A shelf is folded if that is a quarter of it, 1/16 on a quiet node, or 1/32 on a full disk. Data that is still Pebble's has no such index, so its deletes are sampled. Nothing is stored: a start surveys again.

**Options that were thought through, and not built.**

| Option | Why not |
|---|---|
| Count each later key as hiding a pair | A shelf that only grows would be folded again and again |
| Sample the later keys, as `Weigh` does | It misses 64 large deletes among 100,000 small writes |
| The index alone | A block with one large value and 200 small keys looks like 201 of 2.5 KB |
| Survey when the later keys have grown by an eighth | Those 64 deletes would never bring one about |
| Look up the old value at each write | A read for each write, which is what shelves are there to avoid |

**A wrong guess.** At first a survey kept quiet about what it could not read, since nothing rests on it. `TestShelvesUnderFailedIO` failed: an unreadable file must stop the store as damaged. It now tells, as a fold does.
That test also failed once at a start, on a table of Pebble's. Its wait for the engine to be idle had left out the release of leftovers, which reads those. It now waits for that too.

**Cost.** Surveys rest 200 times as long as they work, so a busy node gives them 1/200 of a core, and goes round a large store slowly. A quiet or full one gives them a fifth. A shelf that has not been written costs nothing.
Each survey spills its shelf's buffer, since a fold leaves that out. A quiet node may write 16 bytes for each that it frees.

**Test.** `TestValuesThatHaveShrunkGiveRoomBack`, `TestDeletingLargeValuesAmongSmallKeysGivesRoomBack`, and `TestASurveyFoldsNothingThatHasNotShrunk`.
