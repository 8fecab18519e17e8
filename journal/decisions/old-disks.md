# Old disks

What no peer can catch is covered by [doubt](every-start-is-in-doubt.md).

## The problem
A and B commit a write. B comes back from a backup, or empty, under its old name, and elects C, which lacks the write.
Raft cannot see this: it assumes that a voter forgets nothing. An empty disk is easy, since it has no identity and
joins as a new store. A copy has the right identity, and looks like a node that crashed a while ago.

## What tells a copy from a crash
Only a peer can, by remembering something that the copy does not. A peer keeps one *sighting* of each store: the latest
boot, that boot's random nonce, and the furthest synced log position that a beat of that boot reported.

- A boot count alone misses a copy taken while the node ran, and restored with no restart between. Hence the position.
- Count and position miss two copies that have each booted once. Hence the nonce.
- Comparing with the store's *present* boot and position misses a copy that ran for a while out of the witness's sight:
  it soon counts higher and writes further than the original ever did. So a store keeps its last 32 boots, each with its
  nonce and the position at which the next start found the log, and a sighting is compared with the boot that it names.

A crash is never mistaken, because a peer sees only what was durable first. The boot is synced before any connection
names it, a beat reports only the synced position, and recovery syncs what it finds before that is recorded.

## When it is checked
The plan was for the starting store to ask, and to go on asking peers that were late. That leaves a hole: a late
witness would take the copy's beats, overwrite its own evidence with them, and could elect a leader with the copy
before the question reached it. So there are two checks, with the same function:

1. **The store asks**, after recovering its log and before it records a new boot or opens a replica. It waits up to 2 s
   for every node on its roster that is not dead. This keeps the copy from peers that never saw the original.
2. **Every peer checks at the door.** The history travels in the hello of each connection between nodes. A peer that
   cannot reconcile it with its sighting refuses the connection, keeps the sighting, and says why; the store then retires.
   A new boot also closes the connections of the one before, so of two running copies one is refused when it dials again.

The price: while any live-listed peer is down, a restart takes 2 s longer.

## Retiring
One synced write of `identity.json` gives the identity up. Then `store/` is renamed to `set-aside-N/`, which a later start
finishes if need be, and the node joins again, naming the store that is gone so that its replicas are replaced at once.
Damage takes the same way: a log or table that fails its checksum, a part of the directory that is missing, a log older
than the identity file, or data older than the log. A clone whose original answers at its old address joins as a new
store without naming it, or cloning a machine to grow the cluster would empty the original.

## What cannot be caught
This was the first design's list. It now holds only for [copies of blocks](../bugs/copy-of-blocks-votes.md), since [a copy of files shows by itself](../bugs/copied-directory-votes.md),
and the last limit is [4,096 boots](../bugs/old-disk-outboots-its-witness.md).

- No peer that is reachable saw the store after the copy was made. The copy then runs until it dials one that did.
- The copy is so recent that no beat has reported anything beyond it.
- The only witness crashed within a second of seeing it: positions are saved once a second, and new boots at once.
- The witness was away for more than 32 of the store's boots.

Tests: `internal/identity` for the decisions, `internal/e2e/disks_test.go` on real processes.
