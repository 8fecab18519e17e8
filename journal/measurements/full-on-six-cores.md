# The reference case on 80 cloud VMs of 6 cores

## The question
At `88259ad7` the growth of 48 nodes to 80 failed 2.6 million requests with 1.9 cores of each machine idle. The simulator now shows a cascade of relief, and [its end](../decisions/relief.md).
It cannot show whether that cascade was what failed the requests, nor how late real hosts make a sound node. Twenty machines have neither the narrow copysets nor the worst hosts of eighty.

**Does the growth at full size fail no request once relief spares its heirs, and do the leaders then stay even?**
