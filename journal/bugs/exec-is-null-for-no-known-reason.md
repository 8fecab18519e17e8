# `EXEC` was once null for no known reason

Status: open.

**How it shows.** In one of 93 overloaded runs, `TestTransactionsOnARealCluster` got a null `EXEC` although no watched key had changed, and splits and balancing were off. The transaction spanned three ranges. A null `EXEC` applies nothing.

**The likeliest cause, by reading only.** A node had been called slow at about that time, and leaders leave a slow node although moves are paused.
A new leader [reads its log](../decisions/a-watch-outlives-its-leader.md) for the time since the `WATCH`, and `mayChange` counts every `Prepare` that touches the key.
So an attempt of this very `EXEC` that was given up could end the watch of its next attempt. The run's log shows neither a change of leader nor a second attempt.

**Test.** None shows it at will. Next: move a watched key's leader between two attempts of one transaction.
