# At full size, nodes of 4 cores are overloaded before the growth begins

Status: open.

One run of `full` failed 3.9% of its requests, and 2.9% in the minute before the join. The cluster did not get even while the load lasted. No answer was wrong.
[Where the time goes](../measurements/where-the-time-goes.md) has the measurements. [Twelve machines with the same data for each](../measurements/a-quarter-of-full.md) fail too, and show the cause: storage takes 0.7 cores more than with little data. No test on one machine shows it yet.
