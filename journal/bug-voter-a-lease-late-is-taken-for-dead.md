# A range refuses everything while a voter that it needs is a lease late

**Open.** No fix has been tried.

**How it shows.** One node of three is dead, and all that another sends is delayed by a second or more. The ranges refuse every call for as long as the delay lasts. No answer is wrong.

**Cause.** A peer counts as live only while the echo of a heartbeat is younger than a lease, 1.2 s. With such a delay every echo is too old when it arrives, so the two nodes take each other for dead, and neither leads.

**What would fix it.** To tell "heard from lately" from "supports my lease", and let a leader without a lease commit writes and confirm reads through the log. That changes the rules for elections and for stepping down.

**Test.** The script `needed_voter_is_a_lease_late`, which is expected to fail.
