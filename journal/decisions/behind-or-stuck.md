# Telling a follower that is behind from one that is stuck

## The problem
All 280 scripts of the simulator sent writes without stamps, as 0.1.0 did, so none tested the write path that ships. With stamps, three failed. Two of them overload all nodes and demand that
no leader be deposed. They had passed by luck: at 13 rates of writes each, from one every 20 ms to one every 50, 25 of the 26 runs had elections. Once deposed, a range could change its leader for
minutes, since each new one was "ignored" after 2 s.

A leader makes way if its followers acknowledge nothing for 2 s, since its appends may be lost on the way. The excuse for an overload was that the follower's node had lately acknowledged something late.
Full queues drop appends and answers, so for seconds there is no such acknowledgement. [Five longer excuses were tried before](../bugs/full-queues-depose-leaders.md), and each either kept the elections or kept a leader whose connections had jammed.

## The design
The receiver says how far it has got. Each heartbeat carries how many probes and messages of Raft its sender has taken from the addressee. Heartbeats have a connection of their own, so they pass a full queue.
A link is *behind* while that count rises and its probes take over a second. It is not once the count has stood still for a second. That replaces the measure of late acknowledgements, with its three atomics and its memory of 5 s.

## What each step gave
Runs with elections, of those 26. In the first four rows the scripts' writer waited for each stamp before it went on, which stretched 8 s of load to 9, and once 20 s to over 140.

| Step | Runs | Also |
|---|---|---|
| Before | 26 | |
| The count, and the delay of the latest probe | 5 | `jam_in_an_overload_deposes_the_leader` failed |
| The longest delay since the link fell behind | 0 | The same |
| Count neither forwards nor answers to probes | 0 | All scripts pass |
| The writer does not wait: before; all of the above | 25; 5 | Those five came within 100 ms of the overload's end |
| The same without the count, from probes' answers alone | 25 | So the count is what matters |
| One prompt probe does not outweigh a link that was just behind | 0 | |

## Wrong guesses
- That the jam's script failed because an excuse lasted 2 s. Halving it changed nothing. The script's jam lets answers to the *follower's* probes pass, and those were counted. A real jam stops the whole connection.
- That the last five were verdicts of "slow". They were the rule for overtaken appends: with every probe dropped for 2 s none had been late, so the first prompt one seemed to prove 2 s without a queue.
- That the scripts were as strict with stamps as without. The waiting writer made `backlog_costs_one_lease` half as long again, and it no longer caught its kept bug.

The third script, `forward_dies_with_its_connection`, found no fault in the system. Its cut now took the request for a stamp, and the script waited 500 ms for that before it healed the link. It now lets the stamp pass, and cuts off the write.

## Three seeds that failed by silence
A seed is redrawn by any change, so that these pass proves nothing. Each cause has a script that fails with the cause put back.

| Seed at `292dc0cd` | Cause | Change | Script |
|---|---|---|---|
| 93056856 | A voter that stays yielded for 2 s to an outgoing one with a lower ID, which could not win | A tie goes by role first, as the order of campaigns does | `staying_voter_wins_a_tie` |
| 93058858 | Old answers from a queue that had gone kept excusing a leader whose appends were lost | A probe that was overtaken counts for nothing | `old_queue_excuses_no_lost_appends` |
| 93055759 | Clients could not reach the leader, and followers that suspected it of a backlog would not forward | They refuse only once they have found it backlogged. To forward always also passed every script, but gives up what turning clients away is for | `suspected_leader_gets_forwards` |

3,000 new seeds passed before the last step of the first table. None of this was measured on real nodes.

## Left
A node of 0.2.0 sends no count, and none is sent until the upgrade is finished. Until then only answers to probes show progress, which is about as good as before. [Credit](followers-grant-credit.md) and [one state for each link](link-states.md) came later.
