# A leader that was moving away handed its range to the same failed successor again and again

**How it showed.** In the simulator, a range was silent for 2 s a round, without end. Its other voters' nodes all abstained from leading, and the first of them lost its appends.

**Cause.** `transferToAny` always took the first node that abstains.

**Fix.** It tries the replica that has last made way last.

**Test.** The script `outgoing_leader_spares_failed_successor`.
