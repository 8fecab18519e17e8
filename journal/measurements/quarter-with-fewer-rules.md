# `quarter` with fewer rules

## The question
[With cheap reads alone](quarter-with-cheap-reads.md), this run failed 11,502 requests, on 1.47 cores a node. Since then nodes keep [a beat](../decisions/the-beat.md), overload has fewer rules, and moves go at a faster pace.

**With those, does the growth now hold on machines of 4 cores? And what do shelves change there?**

One machine cannot say: its packets are nearly free, and no host takes a node's time.

The smallest cluster that has the reference case's peers and load for each node is 12 → 20, with four load machines of 8 cores, chosen from six. The build is `1736a285`.
It runs twice on the same machines, with default settings and then with `--layout shelves`. The floor runs just before each.
