# Of several waiters, the youngest was mostly served first

**Who found it.** An independent test of collections.

**How it showed.** Three clients of one node waited, and one `RPUSH` brought three jobs. With `BLMPOP ... COUNT 10` the youngest took all in 18 tries of 20, and with `BLPOP` it got the first in 12 of 20.

**Cause.** A poll woke them in order, and their goroutines raced. Go runs the last that was woken first.

**Fix.** A poll wakes the oldest, and each wakes the next once its own run has been sent. The leader runs them in the order of their arrival. In 120 tries the oldest then always got the first job.
To wait until each run has ended would also hold through a retry, but costs a round trip for each waiter, and no two would commit together.

**Test.** `TestWaitersWhoAreWokenTogetherAreServedOldestFirst`.
