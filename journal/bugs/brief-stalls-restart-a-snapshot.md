# Brief stalls restarted a voter's snapshot again and again

**How it showed.** In the simulator a range committed nothing for 1.3 s, every 5 s. A voter's paced snapshot was stopped five times in eight stalls, and did not finish.

**Cause.** A range that commits nothing for a second [stops a paced snapshot](needed-snapshot-is-paced.md), so that it can be sent as a rescue. The priority was worked out afresh for the next offer.
By then the stall was over, so that one was paced too, and began from nothing.

**Fix.** A leader that has stopped a snapshot for this reason sends the next without pacing, as it does when writes have outrun one.

**Cost.** One stall of a second makes the snapshots that are then under way to that range's voters unpaced.

**Test.** The script `brief_stalls_stop_one_snapshot`.
