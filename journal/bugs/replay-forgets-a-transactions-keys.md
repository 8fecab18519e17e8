# The simulator's check forgot some keys of transactions, and reported a wrong answer

**How it showed.** One of 3,000 new seeds of `TestTransactions` said that an increment was answered with another sum than the log gives. It looked like a lost write of 948,804.

**Cause.** The check was wrong. It replays the committed logs, and kept the value only of a key that some write had named. A transaction names just its first.
So a script's condition failed in the replay alone, which left out a session. The replay then had a lower mark of forgotten sessions, and applied a late increment that the replicas had refused as forgotten.

**Wrong guesses.** We feared a write that applied twice, since the check walks backwards, and then replicas that differ. Printing each replica's verdict showed that they agreed, and only the replay did not.

**Fix.** The replay keeps every value that an entry changes. The seed passes with that, at its own commit. No rule of the check changed.

**Test.** `TestTheReplayKeepsEveryKeyOfATransaction`, which failed before.
