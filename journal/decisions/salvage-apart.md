# Salvage and the scrub, apart from the engine

## The problem
Package `engine` had 6,800 lines, and whoever changed its writes, its snapshots or its keys had to read salvage and the scrub too. A listing of
what salvage's files used showed 88 names from 17 other files of the package, among them ten private fields of `DB`. The scrub was 13 methods of `DB`.
None of this is on the hot path, and all of it is tested and works, so the aim was to move it and change nothing.

## Options
| Option | For | Against |
|---|---|---|
| Export what salvage used | The smallest change | Those names would be the interface, so nothing would be hidden |
| A package for the layout of keys, which both import | One owner for the layout | It renames calls all along the hot path, and salvage would still parse the journal and the mirror |
| **The engine keeps every format, and salvage every decision** | A change of format is made in the engine alone | Some 200 lines that only salvage calls stay in the engine |
| Have the node start the scrub | The engine would not import it | `Close` waits for the scrub, and `Metrics` reports it, so behaviour would change |

Only the third was built. `engine.Offline`, in `offline.go`, is a DB that serves nobody, with what salvage must know of keys and of the journal.
It still hands out Pebble itself, because a draft excises and compacts, and to wrap each such call would hide nothing.
The engine starts the scrub, which sees it through `scrub.Store`. What all three know of files, and of what a failed read means, is in `dbfiles`.

## What it gave, and cost
| | Before | After |
|---|---|---|
| Lines in package `engine` | 6,800 | 5,130 |
| Methods of `DB` | 107 | 96 |

- The hope was for 3,400 lines, which is all that a review had counted as being about damage. Half of those run in a live DB: the copies of tables, the mirror,
  the bounds of blocks and the checks of each read. They write formats, and so they stay.
- A package's `export_test.go` is not seen by the tests of another. So the hooks that the moved tests need are in `fortests.go`, 85 lines that no program calls,
  and the helpers that they share are in `enginetest`. Every test was kept, under its name.
