# At full size, nodes of 4 cores are overloaded before the growth begins

Status: open.

At 0.5.0, one run of `full` failed 3.9% of its requests, and 2.9% in the minute before the join. The cluster did not get even while the load lasted. No answer was wrong.
[Where the time goes](../measurements/where-the-time-goes.md) has the measurements. [Twelve machines with the same data for each](../measurements/a-quarter-of-full.md) fail too, and show the cause: storage takes 0.7 cores more than with little data.

With cheaper requests, and on quiet hosts, [only the slowest machines are overloaded](../measurements/full-after-the-work-on-speed.md#what-stands-in-the-way). One that led the hot range failed 50,530 requests as the load began, and their relief and relapse kept the cluster from staying even.
No test on one machine shows it yet.
