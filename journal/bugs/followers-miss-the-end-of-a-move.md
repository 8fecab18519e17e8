# A range is down if its leader and a replaced replica are lost just as a move commits

**How it showed.** n4 replaces the dead n3, and the leader n1 is cut off just as that commits. n2 and n4 are a majority of the new voters, but the range was down until n1 or n3 returned. `chaos` found it with seed 546, and its check excuses it.

**Cause.** A change of voters takes effect when it is applied. The followers had not heard that it committed, so they still needed a majority of the old voters too.

**Fix.** With n3 down, that entry cannot commit without both n1 and n2, and those two are a majority of both sets. So the leader now syncs the entry before it sends it, and says so in a field that appends did not use.
A follower that has acknowledged it, and then finds neither a leader nor a majority, takes it for committed. The others learn that from its requests for votes.

**Why it is safe.** No majority changes. The follower concludes only what the leader would on getting the acknowledgement that it has sent: an entry of the leader's own term was synced, in that term, by a majority of both sets.
That is Raft's rule for a commit, so every later leader has the entry. The follower must have applied all that it knows to have committed, so it judges by the right sets. A replica in doubt acknowledges nothing that it may not vouch for, and so concludes nothing.
A leader of 0.1.0 leaves the field zero, and a follower of 0.1.0 ignores it. The simulator checks each such commit against the disks.

**Cost.** Once in each move, the leader's sync comes before its followers' and not beside them.

**What that left.** If n3 is up and helps to commit the entry, n2 may lack it. If n1 and n3 are then both lost before n4 hears of the commit, n2 and n4 cannot tell that from a range that is still joint. The same holds if the leader is n3 itself.
Letting n4 campaign among the new voters alone, as soon as it has the entry, is not safe: two old voters that do not know the range to be joint could elect another leader in the same term.
We thought that it would take another Raft, whose changes take effect when they are appended. That was wrong.

**The second fix.** n4 has the entry, and knows that the leader has synced it. So it relays the entry to n2, as an append in the leader's term, and gets the acknowledgement. n1, n2 and n4 have then all synced it in that term, and n4 takes it for committed by the same rule.
The message is that by which [a bare log gives its tail](../decisions/log-only-voter.md). It carries the commit index too: a voter that had the entry without knowing the range to be joint could be elected by the old voters alone.
A leader that is itself being replaced vouches in the same way.

It does not help if n4 restarts first, since only its memory has the leader's word, or if either has moved on to a later term. That is a third fault, and a stated assumption.

**Test.** The scripts `leader_leaves_as_move_commits` and `unsynced_leader_ends_no_move`, with the kept bug `leader-vouches-before-sync`. `leader_and_source_leave_as_move_commits` has the second fix, as does `relay_tells_that_the_range_is_joint`, with the kept bug `relay-hides-the-commit`.

A tester of the fix made 450 moves on real nodes while pairs of them were killed, paused and cut off, half of those beside 0.1.0, and found no wrong answer. No script guarded the test of both majorities; `new_voter_alone_ends_no_move` now does.
Nor did one guard the rule that the follower has applied all, and the simulator would have judged by the same old sets. Now `unapplied_move_infers_no_commit` does, with the kept bug `earlier-move-ends-a-later`.
