# A write that could not apply can end as unknown, and not as refused

**Open.**

**How it shows.** A write to a range without a majority ends as unknown if its node, or its client, is too busy to give or read the refusal in time. A write that is in doubt also ends so:
- if its range's disks fill, or its range splits and the old one is down;
- after 5 s, when memory for sessions is short.

Over 65,536 callers that retry at once, at one node, can keep their own client that busy.

Once, on a very busy machine, `disk-stall-two` of `tools/check` (seed 1515) saw one Redis write of 25 end so, 12 s after two disks had frozen. That was not traced.

**Cause.** Without an answer, a client cannot know that its write was not applied. So the error is true, but the caller cannot simply retry.

**What was tried.** No fix is possible for a node that does not answer. The 5 s [now have a margin for drift](bug-short-retention-lacks-a-margin.md).

**Test.** The script `busy_node_refuses_in_time`, which is expected to fail.
