# A node that reached only one peer kept its ranges from repair

**How it showed.** A node lost all its links but one. It was rightly declared dead, but went on leading 14 ranges with that peer. They were listed as unavailable although they served, and stayed on two working voters for good.

**Cause.** The planner took a range for unavailable if its leader's node was not live, and such a range is neither taken from its leader nor repaired. The leader had a majority, so it never stepped down.

**Fix.** A node is *stranded* if it reports, and all that is wrong is that most of its peers cannot reach it. Such a node counts for a range whose leader reaches it. Its leaderships go to voters that it reaches, and repair follows.
`status` and `ranges` judge by the same rule.

**Test.** The script `stranded_leader_is_replaced_in_time`, and `net-dead-after` in `tools/check`. `dead_node_goes_on_leading` sets no time, and passes without this rule too.
