# A leader that stepped down for a better majority won again at once

**How it showed.** In the simulator, a joint range went through ten terms in 5 s, and answered nothing. Its leader reached a majority only through a node whose storage had stalled, while two other voters were a sound majority.

**Cause.** The leader stepped down so that another might find a better majority, but did not make way. Its followers still supported it, so only it could campaign.

**Fix.** It makes way, as an ignored leader does.

**Test.** The script `leader_of_a_stalled_majority_makes_way`.
