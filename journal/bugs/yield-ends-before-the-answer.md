# With a late voter, a tie still split the vote

**How it showed.** An independent check killed one node of three while another was 0.7 s late (`net-needed-is-late`). Most elections ended after about 4.2 s, but in one of four or so a few ranges took 5 to 6.5 s. A trace of their votes showed a wasted term.

**Cause.** Of two replicas that ask for pre-votes at once, [one yields](slow-voters-elect-nobody.md) for its present try, and for longer once the rival's pre-vote shows that the rival hears it.
That pre-vote took 0.7 s, and the next try began after 0.2 to 0.6 s, which forgot the rival. Unless the rival happened to ask again in between, both stood.

**Fix.** The replica remembers for 2 s, within the term, to whom it has yielded. A pre-vote from that rival renews the yield.

**Cost.** If that rival then fails to stand, the replica waits up to 2 s for it, once in a term. That was already so when the pre-vote came within the try.

**Test.** `TestATieWithALateVoterWastesNoTerm` and `TestAYieldOutlastsTheTriesThatASlowRivalsAnswerTakes`.

A tester of the fix read it for variants, saw both tests fail with the fix undone, and measured 4.2 s in one run with a voter 0.7 s late. That found nothing.
