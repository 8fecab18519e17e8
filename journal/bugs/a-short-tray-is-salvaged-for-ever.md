# A tray that is cut short is salvaged again and again

Status: open.

**How it shows.** Only with `--layout shelves`. A tray was truncated to half under load. Its node restarted 32 times in 100 s. Each salvage ended with no replica given up, and a second later the same file was too short again.
52 ranges stayed short of a replica, on disks that were by then nearly full. No answer was wrong.

**Cause.** Not traced. What is left of a damaged file stays in place, on the assumption that no key leads to its bad parts. Something still reads there.

**Test.** The scenario `shelves-damage` of `tools/check`, with `-seed 2`, showed it in one run of two at `ae4bd0bf`. Four later runs, three with that seed, did not, though nothing is known to have mended it.
`TestATrayThatIsCutShortIsSalvagedOnce` cuts trays of an engine that has had many checkpoints, drops and snapshots. An earlier form of it made 320 such tries, and all healed. So no test is known to fail.
`TestOneCheckFindsAllThatAShortFileHasLost` cuts any file at any byte, in stores with random histories, and does what a salvage does. Nothing was left to find afterwards, in 320 seeds.
Three real nodes under load, with 240 to 410 MiB free beside a reserve of 256, had eight trays cut to half, three of them while the node ran. No cut cost more than one salvage. That run had no power cuts and no conversion.

**What the code rules out.** A salvage that finds nothing twice writes all of the file's shelves again. So the same file can come back 32 times only if each salvage finds a fault, and its drops or its rewrites then do not last. No such path was found by reading, nor by a second reader.
The search found [another bug](the-check-of-a-tray-begins-again.md), which made a salvage slow, and not repeat.
