# A tray that is cut short is salvaged again and again

Status: open.

**How it shows.** Only with `--layout shelves`. A tray was truncated to half under load. Its node restarted 32 times in 100 s. Each salvage ended with no replica given up, and a second later the same file was too short again.
52 ranges stayed short of a replica, on disks that were by then nearly full. No answer was wrong.

**Cause.** Not traced. What is left of a damaged file stays in place, on the assumption that no key leads to its bad parts. Something still reads there.

**Test.** The scenario `shelves-damage` of `tools/check`, with `-seed 2`, showed it in one run of two at `ae4bd0bf`. Four later runs, three with that seed, did not, though nothing is known to have mended it.
`TestATrayThatIsCutShortIsSalvagedOnce` cuts trays of an engine that has had many checkpoints, drops and snapshots. An earlier form of it made 320 such tries, and all healed. So no test is known to fail.
It has neither a cut while the tray is being written nor a disk that is really full, and those are what to try next.
