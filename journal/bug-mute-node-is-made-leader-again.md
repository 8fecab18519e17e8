# A node whose appends are lost is made leader again and again

**Open.**

**How it shows.** A node's appends are lost while its heartbeats and its other messages pass. It gives up its leaderships after 2 s. Ten seconds later the planner gives it its share again, and those ranges
take no write for 2 to 3 s. That repeats while the fault lasts, with pauses that double up to 80 s. No single silence reaches 5 s.

**Cause.** The node abstains for a time, and not until the fault has ended. Only a leader sends appends, so it can find that out only by leading.

**What is left.** To give it one range first would spare the others, but not that one. To spare all, a follower needs a message that meets the same fate as an append, and an answer to it. Neither has been tried.

**Test.** The script `mute_node_is_given_no_leader`, which is expected to fail.
