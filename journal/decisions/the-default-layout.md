# Pebble stays the default layout

## The question
[Shelves](shelves-in-a-node.md) were to become the default for new directories if their known bugs were closed, they passed every test of storage unweakened, and they won at full size. None of the three has been shown.

## They did not win
Twelve machines of 4 cores ran `c0f38f00` in each layout, one after the other, with 45 GB. On Pebble the preload took 150 s, and the growth to twenty failed no request.
On shelves the preload gave up after about 75 s, with two fifths loaded, since it was refused for too long. No profile was taken.

| The first 40 s of the preload | Pebble | Shelves |
|---|---|---|
| What most nodes applied, MB/s | 87 | 85 to 86 |
| Nodes that applied less; their MB/s | 1; 68 | 2; 68 and 74 |
| The median node's cores | 2.1 | 1.9 |
| Compacted or folded, MB/s | 11 to 33 | 47 to 86 |

The two that fell behind had 0.6 cores idle and 1.8 in the kernel. One of them was the machine that fell behind on Pebble too.
A load of new keys has shelves fold nearly a byte for each that comes in, and Pebble move only keys. On these machines a fresh page of the page cache is dear, so that may be what tipped them. It was not traced, and one run of each cannot tell the layout from the hosts.

Earlier runs had shelves save [5%](../measurements/quarter-with-fewer-rules.md) of a node's CPU, and [0.1 to 0.5 cores](../measurements/a-quarter-of-full.md) of 1.8 to 2.2. Pebble has since [become a little cheaper](fewer-compactions.md).

## A bug is open
[A tray that is cut short](../bugs/a-short-tray-is-salvaged-for-ever.md) once kept a node restarting. Its cause is unknown, and no test shows it.

## A third of the tests cannot run on them
Each test of `engine`, `salvage` and `scrub` was run by itself, with shelves as the usual layout. 119 passed and 57 failed, four of them by never ending.
By their first messages the failures look for something of Pebble's: a table, a file of values, a page of the journal or a compaction. They were not read one by one, and none said that an answer was wrong.
Some have their like in package `shelf`, or in `shelves_test.go`. But Pebble's bounds of blocks spare a neighbouring replica, and shelves have nothing like them.

The gate runs 43 of those tests on shelves, and three end-to-end tests. Failed I/O, chaos and eleven files of end-to-end tests run on them only in `.ci/slow`, and the other end-to-end tests nowhere.

## What would change the decision
A cause for the short tray; a preload at full size that passes; and the whole gate with `DROVER_LAYOUT=shelves`.
A roll back is no obstacle: the format is that of 0.5.0, and `TestAnUpgradeUnderLoadCanGoBackUntilItIsFinished` passed once on shelves.
