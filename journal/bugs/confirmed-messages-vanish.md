# Confirmed messages vanish, and subscribers stay open

Status: fixed.

**Who found it.** Independent tests of collections, of limits, and of libraries with their default options.

**How it showed.** A script or an `EXEC` succeeded, its messages never came, and no subscriber was closed.

| With | Lost |
|---|---|
| The client's node cut off for 2.5 to 4 s, twelve times | 5, 13 and 29 messages in three runs |
| 8,000 messages of 900 bytes, at `--memory 256MiB` | All |
| 40 slow scripts on the first range's leader | Those of 14 `EXEC`s of 19 |
| 400 connections that publish 1,000 in a script | Those of 3,620 scripts of 3,923 |

A script that publishes also ran twice, 30 times of 30, when the first range's leader stood still for 2 s. Its reply waited for that range, and redis-rb sent it again after 1 s.

**Cause.** The client's node published them after the commit, in one call whose outcome it ignored, and held the reply meanwhile.

**Fix.** [They commit with their transaction](../decisions/messages-commit-with-their-transaction.md), and its range relays them. The old way remains until the upgrade is finished.

**Tests.** `TestMessagesOutlastTheFirstRangesOutageAndTheirOwnLeader`, `TestAScriptOrATransactionPublishesOnlyIfItCommitsAndNeedsNoLog` and `TestPosts`.
