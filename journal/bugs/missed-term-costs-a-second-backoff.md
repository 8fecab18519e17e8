# An ignored leader won again, since its only rival had missed a term

**How it showed.** At `b7fb4404`, a range with a majority was silent for over 5 s in seed 3171.

**Cause.** A node whose appends were lost won a term, and stepped down after 2 s. It then leaves the others 2 s. The only one that could win was cut off from it, and had not heard of that term.
Its tries were about 1.1 s apart by then. The first only taught it the term, and the second came 0.14 s after the faulty node had won again.

**Fix.** A replica whose pre-vote is refused with a later term tries again within 400 ms. Its longest backoff is 1.2 s, so both tries fit. To try at once would take the term from a candidate whose votes are on their way.

**Test.** The script `voter_that_missed_a_term_asks_again`.
