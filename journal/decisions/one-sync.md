# One sync for a batch

## The problem
During moves, the log's disk took 47% of the median write. A batch was two syncs, one after the other: the frame, and then the mark, which proved that the frame had been synced and held the parity.
Without that proof, [rot in the last frame passed for a torn write](../bugs/last-batch-rots.md). That holds only while a sector that was never written looks like a damaged one.

## The design
Format 3, behind `LogSectors`. A sector ends with 16 bytes: its frame's position and count of sectors, and a checksum salted with the file and the place. Files are filled with such sectors before use.

| The frame at the end has | Open |
|---|---|
| At most one missing sector in each column, and its parity | Rebuilds it. Keeping a frame that was never acknowledged is harmless |
| Else any validly old sector, or parity that does not reach it | Cuts it off, and writes filler over its remains |
| Else a damaged sector | Reports a lost entry or damage, as before |

**What is given up:** a disk that confirms a sync, and later returns the exact former content of the last batch's sectors, looks torn. One such page is rebuilt, and any later batch or probe exposes more.

## Where it departs from [what was agreed](formats-of-0.3.md)
| Agreed | Built | Why |
|---|---|---|
| A frame starts on a fresh page, and ends with a page of parity | It starts in a fresh sector, and the same sync writes one of the segment's two pages of parity | A write of 100 bytes would have taken 8 KB of log, and takes 512. As many bytes of parity are written. It costs one more request to the disk before the flush |
| A stamp of 10 bytes, with a frame's number | 16, with its position | No number needs to be kept from reuse, and a frame may have over 32 MB |
| A growing file keeps the mark's sync | It syncs filler first, for up to 128 KB more than it needs | Open has one rule, and the next frames need one sync |
| The mark ten times a second | When a segment is freed, and once when the log falls idle | Nothing else depends on it |

The parity is a file's second and third pages, so that a file of either format begins with a frame's header. The file's number tells its format, so no damage hides that. A new log begins in format 2, and changes after three batches.

## Its own gain
`BenchmarkSteady`, three runs of each at `8d723cc1`, on a virtual disk that other work shared. Times are for a batch, in µs.

| Files | Two syncs: p50 | p99 | One, with its parity: p50 | p99 |
|---|---|---|---|---|
| Recycled | 302 to 348 | 923 to 1,200 | 172 to 183 | 559 to 672 |
| New | 577 to 626 | 1,728 to 2,455 | 176 to 196 | 1,294 to 1,341 |

## Large frames carry their parity with them
The segment's page of parity is a request of its own, and [the disk of `grow` is full at 22,000 requests a second](staying-awake.md). Leaving that page out took the median write on ten nodes from 5.9 ms to 3.6.
A cloud disk is also sold by the request.

So a frame of over a page is *balanced*: it ends with eight sectors that bring the exclusive or of each of its columns to zero. It mends any one bad page by itself, and leaves the segment's parity right as it is. It is one write and one flush.

| Option | Why not |
|---|---|
| Write the segment's parity only now and then | The newest frames could not be mended, and after a power cut those are the ones that matter |
| Put the parity after the frame, and let the next frame overwrite it | A torn write would destroy the only parity of frames that were acknowledged |
| Balance every frame | A write of 100 bytes would take 4.5 KB of the log. Small frames come from a node that is not busy |

On a busier day `BenchmarkSteady` had a p50 of 593 and 595 µs with two syncs, and 280 and 314 with a balanced frame. [Parity apart had cost](staying-awake.md#ways-to-sync) 35 µs of CPU and 43 of time in each sync.

It costs 4 KB of the log for each such frame, a sixth to a third under `grow`'s load, which comes out of the retention. No more bytes are written.
Parity that is behind no longer proves by itself that no frame follows. So if all 17 sectors after the last frame are damaged, Open reports damage where it could do without.

*What failed:* with segments of 64 KB the log grew to 2.5 times its limit. The frame that ended a segment overran the file by that page, and was given 128 KB of filler for frames that would never come. It gets none.

## What failed
An idle node writes a probe each second, and at first each took a sector where it had taken 32 bytes. The simulator's small logs then freed a segment every few seconds, and many scripts never settled.
A probe writes only the parity, so an idle log does not grow at all. Charging the retention for every frame's padding also made relocation feed itself, so frames that only relocate are free.

With the simulator's segments of 8 KB, parity doubled the log, and `log_not_kept_for_ever` failed 5 of 40 draws. Counting it towards the limit took a learner's entries too early. So a segment has at least 32 KB, which real ones always did.

`blockfault log-rot` failed one run in three: one node never read its bad sector. The scenario takes the third file from the end for a full segment. When a blank file overtakes a spare that is still being filled, that one is the head, whose middle may be unused.
Listings of the other two runs showed such overtaking, but the failed run's files were not kept. Filler is evidence in this format, so the scrub reads the rest of each segment's file too. It does not read spares.

With those longer segments, the test of a bad page after each power cut failed 2 seeds of 12. Open had left a bad page of parity in a full segment, where the next bad page met it. It writes that page again.
