# Voters waited for a candidate that did not hear their votes

**How it showed.** In [seed 83111846](rare-silences.md), a node that was deaf to some messages won an election 2.4 s after the votes were cast, and then led for the 2 s that it takes to be ignored.
A script of that kind kept two sound voters from answering for over 5 s. The seed itself shows it only at its own commit.

**Cause.** A voter [left its candidate 2 s](voter-takes-the-term.md) from each request, and a candidate that hears no votes repeats its requests. So the voters never stood themselves, although they were a majority without it.

**Fix.** The 2 s count from the first request of each term. The voter then asks for pre-votes, which takes nothing from the candidate unless a majority grants them.

**Cost.** In the midst of a move, an election that needs both a prompt voter and one that is so late as to count as down takes more terms. With that voter's messages 2.8 to 7 s late, it ended after 13 to 40 s, where it had taken 9 to 21 s.
At up to 2.5 s there was no difference, nor for a range of three voters whose messages all took up to 3 s.

**Test.** The script `voters_outwait_no_deaf_candidate`. Of 120 scripted moves with a faulty leader and such a candidate, 11 left a write unanswered before, and none does now.

**Independent test.** The script fails with the fix undone, and `net-deaf-successor` passed on real nodes. `net-needed-is-late` failed as it did before, at 6.5 s.
In the simulator, an independent tester found that [slow votes now elected nobody](voters-outwait-each-other.md), which is mended: the 2 s double when they have run out.
