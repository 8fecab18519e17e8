# The retries of a slow transaction took its keys from each other

**Who found it.** The simulator. `txn_recovers_from_a_late_vote` failed in 6 draws of 60: its first Commit ended as unknown after 9 s.

**A wrong guess.** We suspected the script, whose lag hits a forwarded Prepare twice. But one trace had about thirty attempts by one transaction, and no other client.

**Cause.** A client sends a Commit again if its answer is late, and the home began a new run for each. Those met each other's locks, began again in order, and so took longer still, which brought more retries.

**Fix.** A retry waits for the run that is under way, and shares its outcome. If that is refused or unknown, the retry is refused. At first it then ran by itself, which could have left it unanswered for two runs. Only the latest retry waits.
A program's Commit is left out, since its ID comes again with each new try. Its retries already wait in the runner's queue.

**Cost.** A retry no longer overtakes a run whose Prepare was lost. The home sends that again itself, and gives up after 2 s.

**Tests.** `txn_retry_waits_for_the_first_try`, with a kept bug. It and the first script, which is unchanged, pass 60 draws of 60.
