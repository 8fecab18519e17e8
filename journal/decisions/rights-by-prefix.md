# Rights by prefix

## The problem
In a trial with two teams, the shop's password read `billing/invoice/1`, and removed all of `billing/` with one `DELRANGE`. No line of any log named the shop.

## The choices
| Choice | The other way | Why not |
|---|---|---|
| A new role, `limited` | Grants that narrow `read-write` | A node of 0.4.0 would ignore them, and a lost grant would widen a right. That node refuses a role that it does not know |
| Grants in the member list | In `passwords`, or in the certificate | Each change would mean copying files to all nodes. The list is on every node's disk already, and outlasts the system range |
| Checked at the two ports | In the ranges | A transaction would be judged in pieces, and replicas would have to agree on when a grant changed |
| Prefixes | Patterns, as in Redis | A span cannot be judged against a pattern, and so Redis's `SCAN`, `KEYS` and `FLUSHDB` ignore them |
| A list of what is allowed | A list of what is not | A hundred commands were added on the same day |
| A script is refused whole | An error that `pcall` can catch, as in Redis | Its earlier writes would stay, and so would half of a command with several keys |
| `MULTI` is judged at `EXEC` | Also as each command is queued | The keys are known only once a command is built, so each would be built twice. `EXEC` must judge anyway |
| No zero byte in a prefix | Judge a page by its owner | `k\x00` covers the pages of the collection `k` and not its head. With this rule no check needs to know of pages |

A program takes its caller's spans along, and `program.Keys.Take` judges every step. So a command whose declared keys are wrong still reaches no other. A name without a grant can send no program,
because a leader of 0.4.0 would misread that preamble, and no grant exists before the upgrade is finished.

Nothing keeps a right: each command, each batch of native requests, each run of a blocked command and each delivery to a subscriber asks the node's table, which is rebuilt when the member list changes.

## What it costs
Other roles pay a test or two for each request. `tools/cost` just after it, in median statements against those expected: a Redis `GET` 1,960 for 1,949, a put 9,820 for 9,977, a Redis `SET` 11,339 for 11,290. All are within the noise.

With 32 prefixes, building a `GET` took 1.05 to 1.42 µs against 0.86 to 0.89, on a machine with a load of over 60, and allocated no more. Two of its three lookups by name were then taken out.
The rate of a whole node under a limited credential was not measured.

## What went wrong
- **A blocked `XREAD` kept a withdrawn right.** Blocked commands were thought to be programs, which carry the rights of the moment. But a read of one collection is none. It was found by reading.
- **A node that had been down honoured a withdrawn grant** in its first 0.1 s, by the list on its disk. An independent check wrote through it 4 times of 4. It now waits for the planner's first reply,
  or for as long as its peers need to remind it of a newer list. Waiting for the planner alone would have stopped all teams while the system range is down.
  In a cluster of over 15 nodes most go by their relay's first answer, which is as old if the two were down together and start at the same moment.
- **A write was refused as a read.** The client first asks for the range's clock, with a `Get` of the same key. That reads no key, and now passes.
- `AUTH` is queued within `MULTI`, and takes effect while `EXEC` builds the commands. Those behind it would have been judged as another's, so a limited connection may not send it there.

## What stays shared
The Go client routes by the keys at which ranges begin, so it learns those of other teams. Hiding them would need a proxy, or bounds that are no keys.
The Go client's `DeleteRange` is only scans and transactions, so a node logs it by the size of a transaction, and misses one of under 100 keys.
There are no quotas, and refusals are not counted by credential.
