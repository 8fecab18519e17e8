# Where the time goes at full size

## The question
`full` has not run since reads left the loop and the rules for overload changed. A quarter of it shows neither a planner with 70,000 ranges, nor moves of 216 GB, nor the worst hosts of a large draw.

**At 48 → 80 machines, how far are the growth and its requests from the hardware's limit, and where does the rest go?**
