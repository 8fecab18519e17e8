# Huge pages for Go's heap

**The problem.** Most of a write's time in the event loop is [cache misses](thin-path.md), on replicas that have been idle for a while. With pages of 4 KB most of those also miss the TLB, which
costs a VM two walks of page tables. And a new node touches a gigabyte of [fresh pages](first-touches.md) in its loop, just while replicas move onto it. Go asks for no huge pages, so a node got none for its heap on a system
that gives them only on request.

Three earlier looks ([cpu](../measurements/cpu.md), [thin-path](thin-path.md), [cpu-budget](../measurements/cpu-budget.md)) had found no clear gain. **They were wrong, or too coarse.** A node's whole CPU varies by a tenth with its compactions, which hid the effect again here.

## Finding the effect
Four nodes ran under a steady load, and some had their memory copied into huge pages from outside, half way through.

| Run | Measure | The whole heap | Only its first 250 MB | All but the heap | Nothing |
|---|---|---|---|---|---|
| 1 (two nodes had all of their memory copied) | The node's CPU | −13%, −13% | | | −4%, −7% |
| 2 | The node's CPU | −12% | −18% | −3% | −18% |
| 3 | Samples in the replicas' work alone | −11% | −11% | +4% | +10% |

The second run says nothing. The third leaves compactions out, and shows that the gain comes from the live data in the heap.

## Three ways to get them
| Way | Trouble |
|---|---|
| Advise the heap once, and let each first touch take a huge page | The loop takes the fault. That is 0.3 ms here, but 6 on some VMs, and longer when the kernel must compact its memory |
| Copy what is resident, afterwards | Each copy stops the process's page faults, and the loop still pays for the small pages first |
| **Populate a little ahead of the heap's growth, on another goroutine** (kept) | It has to know where the heap will grow |

Only the last was built. The runtime allocates at the lowest free address. So a node allocates and drops the first 2 GiB at most when it starts, without touching them, and notes their addresses (package `hugepage`).
While the node is busy, the goroutine that [paces the collector](heap.md) populates what the heap will take in the next half second. It then withdraws the advice, so that the kernel cannot refill what an idle node has given back.
A test pins what this expects of the runtime. If that changes, pages are populated in vain, and no data is affected.

## The result
`grow` with 1.5 GB and 70 s of moves, at `a41e1fe` with and without, in turns, on a VM of 32 cores that ran nothing else. Times are in ms.

| | Without | With |
|---|---|---|
| The nodes' CPU for a request, µs | 33.9, 32.3, 32.3 | 29.8, 30.0, 30.1 |
| Write p99 before | 12.4, 8.3, 9.3 | 7.1, 7.9, 7.4 |
| **Write p99 during** | 14.7, 12.7, 13.4 | 10.0, 9.2, 9.7 |
| Write p99.9 during | 21.9, 18.0, 21.2 | 15.5, 14.0, 20.9 |
| Seconds for which the VM's cores waited for their host | 79, 63, 63 | 13, 24, 5 |

The last row followed the build in all three pairs, so it is probably an effect, and not luck: the host has to find each fresh page too. But in six runs that also switched [other settings](../measurements/tail-trials.md#the-second-trial-the-scheduler-and-the-disk)
it did not follow. There write p99 during was 14.6, 16.9 and 11.9 without, and 36.4, 27.6 and 9.7 with. We did not trace those two bad runs. Half of their seconds had threads in the idle class, which can stall a node.

**The price** is a little memory on an idle node: 8.5 KB for a replica in place of 7.2, in one run each of eight nodes.

## What went wrong
The runtime gives back only pages that it has used, so a node that falls idle first allocates over those that were populated ahead. The pacer took that allocation for load, populated twice as much, and so on.
An idle node grew to 450 MB. `bench idle` showed it at once.
