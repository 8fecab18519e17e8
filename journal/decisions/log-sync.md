# How the Raft log reaches the disk

**The event loop hands each batch to io_uring, as one durable write through the page cache and then a write of the log's mark. Where
io_uring cannot be had, a goroutine calls `pwrite` and `fdatasync` as before.** io_uring ends a sync 65 to 145 µs sooner under load, and saves
3 to 7% of a node's CPU for a request. The other ways that were tried are in `b997db5`, with their benchmark.

Every figure here is from one 32-core VM with ext4, while other work kept its load between 19 and 55. Compare figures only within a table.

## The problem
A busy node syncs its log 1,400 to 3,000 times a second, and every [round](rounds.md) waits for that. Files were already filled with zeros and
recycled, so a sync allocates no blocks ([raft-log](raft-log.md)). What is left is mostly the cost of waking threads. In a profile of a loop that
does nothing but sync, switching threads took a third of the CPU, and copying to the page cache under a tenth.

A goroutine adds two wake-ups to those that the disk needs. Go queues it behind the loop, which keeps its processor while it waits. So another thread is woken
to steal the goroutine, and Go has that thread sleep once more before it may. Go's monitor thread also runs for as long as a system call lasts.

## Each way alone
One 16 KB frame and the 32-byte mark, from submission until the loop knows. These are the ranges of three runs of 1,500 syncs.

| Way | CPU, µs | Sleeps of a thread | Median, µs |
|---|---|---|---|
| A goroutine: `pwrite` and `fdatasync` | 120-141 | 6.0 | 278-319 |
| A goroutine: one write with `RWF_DSYNC` | 128-144 | 6.1 | 264-315 |
| A goroutine: the same with `O_DIRECT` | 117-130 | 6.1 | 250-295 |
| A goroutine that sleeps on an eventfd between batches | 88-99 | 4.6 | 167-204 |
| **io_uring, through the page cache** | 82-92 | 4.1 | 166-218 |
| io_uring with `O_DIRECT`, on a kernel thread | 91-103 | 4.0 | 208-253 |
| io_uring with `O_DIRECT`, submitted by the loop itself; the mark on a kernel thread | 70-91 | 3.0 | 177-209 |
| The same, without the mark | 34-38 | 1.1 | 126-144 |

The last two rows leave out the kernel worker that flushes the disk's cache, which is not charged to the process. One comparison put that at about 20 µs,
and another was lost in noise. No way had a better p99 than the others: most ranged from 0.3 to over 1 ms between runs.

## In a cluster
Separate runs of `bench grow` could not tell the ways apart. Two runs of each gave 52.5 and 56.7 µs a request for the goroutine, 53.0 and 60.2 for the eventfd,
58.1 and 58.3 for io_uring, and 53.3 and 55.0 for direct I/O submitted by the loop. They did show fewer system calls in a node for each sync:
35 to 38 with the goroutine, and 23 to 26 with io_uring. Context switches fell from 10 to 7.

So a temporary patch made three nodes change their way every second, under the steady load of `bench grow`. Each cell is the median of 15 such seconds
(25 in the last run, which had the final code), with the range for CPU. A sync's time includes the hand-over in both directions.

| Run | Way | CPU for a request, µs | Syncs a second on a node | Mean sync, µs | Mean write, µs |
|---|---|---|---|---|---|
| `--scale 0.15`, 4 processors a node | Goroutine | 57.1 (51-73) | 1,385 | 644 | 1,970 |
| | Eventfd | 57.4 (47-71) | 1,558 | 547 | 1,771 |
| | **io_uring** | 53.8 (48-67) | 1,596 | 501 | 1,704 |
| `--scale 0.1`, 2 processors | Goroutine | 80.0 (61-97) | 1,356 | 660 | 1,872 |
| | Eventfd | 86.4 (75-101) | 1,351 | 621 | 1,826 |
| | **io_uring** | 74.7 (60-88) | 1,430 | 594 | 1,802 |
| `--scale 0.2`, 4 processors, a quieter machine | Goroutine | 54.5 (52-69) | 2,352 | 359 | 1,261 |
| | **io_uring** | 52.6 (49-64) | 3,275 | 245 | 881 |

A faster sync makes more rounds, and each round has a fixed cost. So a node takes most of the gain as latency, and little as CPU.

## Why not the others
- **The goroutine on an eventfd was the wrong guess.** Alone it matched io_uring in portable code, and it was about to be kept. In a node it saved no CPU, and with two
  processors it cost 8% more and raised read p99 from 0.9-1.1 ms to 1.1-1.8 (three runs each). The likely cause is that a goroutine asleep in a system call keeps
  its processor until Go's monitor takes it away.
- **`RWF_DSYNC` on the goroutine** saves one call and no wake-up, and gained nothing. So the portable way is unchanged.
- **Direct I/O wins only if the loop submits the write and writes the mark itself.** Both can wait for a lock of the file system, and a slow disk must not
  hold the loop. With the mark on another thread, and the kernel worker counted, the gain is gone. Direct I/O also leaves nothing in the page cache, and the loop reads old entries back when it
  reclaims a segment: 50 µs each from this disk, against 1 from the cache.

## What keeps it safe
- **The loop never does the write.** io_uring normally tries a request within the submitting call. Both requests carry `IOSQE_ASYNC`, which forbids that.
  The loop does compute the frame's checksums, which the goroutine used to do.
- **The same bytes reach the disk in the same way,** so nothing changes about [torn writes and damage](log-damage.md). Both ways rewrite the page that holds the end
  of the previous frame, with the same content, and rely on a sector being written whole or not at all. Direct I/O would have needed the same assumption.
- **The write is really synced.** In 2 s under load, a node submitted 5,459 batches and called `fdatasync` 64 times, and the kernel traced 5,528 flushes of the disk's cache.
- **The mark is never ahead.** Its write is linked to the frame's, and the kernel drops it if that fails or is short.
- **No failure is retried.** A short write counts as a failure too, since the kernel may report the bytes written in place of a later error.
- **The goroutine stays in use on every machine.** It takes each batch that grows or creates a file, and every batch while a fault test slows the disk.
  It takes all of them on macOS, before Linux 5.17, and where a container forbids io_uring. The node's log then says so at start.

Package `uring` is about 200 lines, and knows only a chain of two writes. Two Go libraries for io_uring were looked for, and neither could be obtained for this build.

## Not known
Only ext4 on one kernel was tried. The simulator and the log's sweep of failed I/O use `Batch.Write`, so failures on the way through io_uring are tested only in package `uring`.
