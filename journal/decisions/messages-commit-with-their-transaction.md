# Messages commit with their transaction

## The problem
In 0.5.0 the messages of a script or a `MULTI` came back in its reply, and the client's node then made one call to publish them. [That lost confirmed messages](../bugs/confirmed-messages-vanish.md) in four ways, and held the reply up for the first range.
Wanted: a subscriber gets every confirmed message once and in order, or is closed, and no reply waits for the relay.

## Where a message waits
| Option | Verdict |
|---|---|
| Write the log within the transaction | [Tried before](collections.md): 50 scripts on keys of their own all raced for the log's end. Each would also need the first range |
| Retry the call from the client's node | It still dies with that node, and still holds the reply |
| Hidden keys beside the first key | A new leader could find them only by reading its whole range, a minute for each million keys. Keys at the range's start avoid that, but need cases for a start of 4 KiB, a narrow span and a merge, and nothing numbers them in the order of their commits |
| **A record of the home range, made by the Decide** | Chosen. Commit records already are that: snapshots and restarts carry them, a merge waits for them, a split leaves them with the first key, and a new leader sees to them at once. The log's index numbers them |

Only the last was built. The others were ruled out by reading.
Such a *post* must fit the Decide's entry, so it has at most 1 MiB. A longer one is written as *parcels*, which are expiring keys beside the log, and the post names those. Only such a transaction needs the first range.

## Once
A relay as a transaction, which drops the post and appends it, would be exactly once by itself. But it locks the log's end for two round trips, and for an election if its leader dies: the shape that [made `PUBLISH` 40 times slower](../bugs/a-burst-slows-publishing-for-good.md).
So the log keeps one number for each range that has ever posted, and a leader offers until it hears that the log has its posts. Those numbers are why no restore loads the log's keys.

## In order
Two ranges that answer without a common step cannot know which came first, unless they trust clocks. So the order across *different connections and different first keys* is that of the relays, which lag by about one commit. 0.5.0 kept real time there, by holding the reply. Two orders are kept:

- **A first key's,** by the range's numbers. A split gives each new part an empty post that waits for the parent's newest. Without that, 8 of 60 seeds of `TestPosts` fail.
- **A connection's.** A reply brings its post's mark, the next program takes that along, and the log admits no post before the one that it names. A plain `PUBLISH` that would pass becomes a post itself.
  To have the next command wait instead would hold up its reply, which is the bug again.

A connection that takes turns between two ranges makes each wait for the other at every post. With a retry for each turn the log would advance by one turn in a round trip, which is no faster than the client, and so would never catch up.
So the log's node keeps the rest of a blocked offer in memory, and a run takes along what it releases. A trap: the run that took the first part may fail to commit, so the rest says what must precede it.

If the awaited range is down for 15 s, the log gives that post up and leaves a gap, which closes all subscribers. Otherwise one lost range would stop the messages of every range that its clients went on to.

## Overload
A range with 8 MiB of posts refuses further transactions that publish, before they commit. 400 connections that each published 1,000 messages a script had 5,646 scripts confirmed in 12 s and 2,373 refused, and none lost. Before, 3,620 of 3,923 lost all theirs.

## What it cost
Three nodes and the load on three cores of a crowded machine, with data in memory, three ranges and one subscriber. Two runs each, in turn, in commands a second:

| | 0.5.0 | Now |
|---|---|---|
| A script that sets a key and publishes, 50 connections | 3,466 and 3,639 | 5,804 and 5,837 |
| The same, one connection | 315 and 337 | 639 and 579 |
| The same script without its message, 50 connections | 6,387 and 7,033 | 6,169 and 7,526 |
| `PUBLISH`, 50 connections | 8,174 and 9,773 | 7,827 and 6,903 |
| `PUBLISH`, one connection | 739 and 837 | 687 and 836 |

The other costs are the order in real time, above, and a key of about 60 bytes for each range that has ever posted.

## Tests
`TestPosts` in the simulator, package `messages`, `TestMessagesOutlastTheFirstRangesOutageAndTheirOwnLeader`, `TestSubscribersHearAllThroughoutAnUpgrade`, and every run of `drover-lab chaos`.
