# Restoring a prefix into a cluster that serves

## The problem
A job that spoiled one team's keys could not be undone. A restore took no prefix, and refused a cluster that had a key. The way round was to restore everything into a spare cluster:
28 MiB a second on one node in a trial, which for 18 TB is a week.

## The choices
| Choice | The other way | Why not |
|---|---|---|
| Each key is put only if it is absent | Close the prefix's ranges with the gate, and overwrite | Ranges do not end where prefixes do, so other teams would be refused. And a mistyped prefix would destroy data |
| A target that has keys needs `--add` | Always fill in | With a wrong `--into`, two sets of keys would be mixed for good |
| A record of its own in the system range | The record of a whole restore, with a prefix in it | That one stops backups, is copied to the member list, and is marked as uncertain by a recovery. An interrupted restore would have stopped the nightly backup |
| The same parts, loader and permits as a whole restore | Copy through the command's machine | A second way to read, pace, age and retry, at one machine's speed |
| One at a time | A record for each | The collector would have to read them all. Nobody has asked |

The index has each part's spans, so only the parts that meet the prefix are read, or need to be there.

## Collections
A collection is a head and pages, and they may lie in different parts.

| Way | What happens |
|---|---|
| Put each key if it is absent | A live collection, or the garbage of a deleted one, has the same ID. Its pages stay, the missing ones are filled in from the past, and the result is damaged. An earlier attempt did this |
| Demand a target without pages | A client can still make the key meanwhile. And after `DELRANGE` the operator would wait for the collector |
| One transaction for each collection | That ends at 16 MiB |
| A new ID, and the head first | Clients see a damaged collection until the last page is there |
| A new ID, and the head last | A part that is loaded again puts the head again. If a client has changed and deleted the collection meanwhile, an old head leads to newer pages |
| **A new ID, and a ticket that is traded for the head** | Chosen. The ticket is page 0, written with the others. The head's transaction needs it and deletes it, so that happens once |

The new ID is the old one XOR a random number in the record, so parts need not know of each other. The second pass reads only the parts in which the check found a head that has pages.
The collector takes nothing while the record is unfinished. So a dismissal first takes the record over, and waits out the permits: otherwise a late head could lead to pages that had been collected.

`TestAPrefixIsRestoredBesideCollections` was seen to fail with the old IDs ("the collection is damaged"), and with a collector that ignores the record (a list of 200 came back as none).

## Figures
600,000 keys of 1 kB in 40 parts, three nodes on seven cores of a machine with a load of over 100, and a directory on its disk. Each prefix was 1% of the keys, in one or two parts.

| | A prefix | All | Ratio |
|---|---|---|---|
| Always waiting out the permits | 3.35, 3.42, 3.34 s | 12.6 s | 0.27 |
| Waiting only after trouble | 0.32, 0.29, 0.37 s | 14.3, 17.5, 17.4 s | 0.022, 0.017, 0.021 |

The goal was 0.05. **A wrong guess:** that a wait of 3 s would not matter. It is needed only if a call has failed, a write has ended as unknown, or an earlier run may still be at work.
The time for all includes such a wait of its own. Nothing larger was measured, nor what a restore costs the cluster's clients.

## Left out
The target is not split beforehand, so a large prefix goes through one leader until splits by size catch up. There is no restore to a time.
