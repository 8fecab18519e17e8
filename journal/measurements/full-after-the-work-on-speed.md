# The reference case on 4 cores, after the work on speed

## The question
On twelve machines, [a node now takes a tenth less CPU](quarter-in-both-layouts.md), and its growth fails no request. Twelve have neither the worst hosts of eighty, nor clients that spread their requests over as many nodes, which the longer turns and beats are for.

**Does the growth at full size now fit machines of 4 cores, and where does its time go?**
