# One busy range made thousands of quiet ones need snapshots

**How it showed.** A tester of the core killed one node of three, wrote one byte to each of 10,000 ranges, and overwrote one key until the log was past its limit. The node returned just as another died.
Ranges that had a majority then refused for 11 to 13 s, while about 8,900 snapshots were sent, of under 2 MB in all. Without the busy key it took 3.6 s.

**Cause.** Past its limit, the log dropped what the absent replica lacked of every range in its oldest segment, however little that freed. A snapshot has a cost that does not depend on its size, and under 1,000 arrived in a second.

**Fix.** A range keeps its entries past the limit, and has them relocated, if they are within its allowance (`Log.spared`). That is an equal share of an eighth of the limit, and at most 2 MiB:
with 10,000 ranges, about 6 KiB under a limit of 512 MiB, and 52 KiB under one of 4 GiB. The same case now takes one snapshot, and 3.1 s. A full disk spares nothing, as before.

**Cost.** While a replica is away and the log is at its limit, up to an eighth of the log is read and written again each time that the log goes round.
Thousands of ranges that each miss more than their allowance [still wait for their snapshots](majority-waits-for-a-snapshot.md).

**Test.** `TestABusyRangeDoesNotCostQuietOnesTheirEntries`. `TestManySmallRangesDoNotTakeALogPastItsLimit` checks that the limit still holds.

A tester of the fix found that [writes could outrun the relocation](spared-log-passes-its-limit.md). With that mended, 20 kills of nodes whose logs were at about their limit lost none of 80,000 spared writes, and the absent node needed one snapshot.
