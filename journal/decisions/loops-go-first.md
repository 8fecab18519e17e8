# The loops have a core first

**The problem.** On a machine of 4 cores a node has about 2.4 of them: the network's tunnel, the kernel and the host take the rest. With [the data of `full`](../measurements/a-quarter-of-full.md) it uses them all, and 16 threads wait for a core.
The loops take 0.6 cores, and are in a round for 1.4 to 1.9 s a second. Every write waits for the loops of two nodes, and twice for one. So it waited behind compactions, the warming of caches and reads that had missed.

| Option | Verdict |
|---|---|
| Short time slices for all threads | [In use already](../measurements/cpu-budget.md). They bound one wait, and not a thread's share |
| Make the others nicer, which needs no privilege | Not built. Go runs any goroutine on any thread, so all but the loops' would have to be. The whole node would then yield to other programs, and a thread can never come back |
| A real-time class | Not built. An overloaded loop would starve the threads that hold its locks |
| **Tie each loop to its thread, and lower that thread's niceness by 10** | Chosen, for as long as the node [keeps a beat](the-beat.md) |
| The same at all times | Not built. A tied goroutine needs a second thread to wake it, and where there is no beat cores are plentiful |

## What it gains by itself
Twelve overloaded nodes with 45 GB took it and gave it up together, every 20 s, seven times. These are the median second's figures over nine load machines, without each turn's first two seconds. A failed request counts as 10 s.

| | Write p50, ms | Write p99 | Read p50 | Read p99 | Failed, in about 123 s |
|---|---|---|---|---|---|
| Without | 143 | 10,000 | 22 | 10,000 | 4.7 million |
| With | **56** | **3,310** | 19 | 10,000 | 4.0 million |

The write p50 was lower in all seven pairs. An earlier trial changed every 6 s, and had 85 and 88 ms without it, and 38 and 32 with. Its p99s were 590 and 485 against 356 and 311 for writes, and 358 and 467 against 668 and 602 for reads.
Those were read from the load while it ran, and so [leave out the slowest requests](../measurements/a-quarter-of-full.md#wrong-guesses-and-mistakes).

**It makes no CPU, and does not end an overload.** On machines that are full, reads that miss the cache pay for it. We chose writes, since their p99 is the main job's number.

## What it needs
Root, `CAP_SYS_NICE`, or a limit on niceness that allows -10, which `drover.service` sets. Without those, as in the supplied Kubernetes files, the node runs as before. The commit "Try precedence for loops, and two rules for weights, by turns" has the switches.

**Left:** a loop still waits for locks that other threads hold, for about 0.3 s a second on the hot range's nodes. Half of that is the two loops' waiting for each other.
