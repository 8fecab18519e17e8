# Kept bugs are named points in the code

## The problem
The checks are shown to work by putting known mistakes back. The simulator had 112 of them as text patches, and chaos 13 as replacements of text. A patch named a file and the lines around its change,
so any edit nearby failed `go test ./...` until the patch was written again. With most of the protocol about to be moved or rewritten, that taxed every change. Each mistake also needed a build of its own.

## Options
| Option | For | Against |
|---|---|---|
| Keep the patches | The product's code has no trace of them | The above. Not timed again |
| Generate mutations with a tool | No upkeep | It flips operators. These are mistakes of design, each with the promise that it breaks. Not tried |
| Points with a constant for each name | A misspelt name does not compile | Two lists, the constants and the table. Not built |
| **Points with a string, checked against one table** | One list. A search for the name finds the code, the table and the journal | A misspelt name is found by a test, and not by the compiler |

`mutant.On` returns a constant false without the build tag, and is inlined. The price is in reading: about 135 conditions and short branches in the product's code that do nothing there.

## Results
One build runs all 112 scripts with their mistakes in 29 s on four cores. All 13 of chaos were caught, in 14 minutes, two at a time. One name serves both, so the table has 124.

## What failed
- 111 of the 112 were caught at the first try. In `head-gives-up-alone` the point had moved one line down, behind the call that ends the command, so it tripped an invariant and broke no promise. The test's demand for the *named* promise found that.
- Five patches changed a constant. Two became a function that the compiler folds, and the others a condition where the constant is used.
- Some points are a blunter mistake than their patch was: "never" in place of "after an hour". Their scripts cannot tell the difference.
