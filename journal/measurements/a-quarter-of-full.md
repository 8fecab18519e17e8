# A quarter of `full`, with its data

## The question
[`full` fails](where-the-time-goes.md) before anything moves, and `quarter` nearly holds. A node has the same requests in both, but 4.5 times the data in `full`.

**Which of these overloads the old nodes: the data itself, the leaders that weights move, the warming of caches for those, or the loops' waits for a core?**

One machine cannot say, as no host takes its cores and its packets are nearly free. The smallest cluster with the peers, load and data of a node in `full` is 12 → 20 with 45 GB, and four load machines.
