# The size of the code, before and after clearing the ground

Work on 0.3.0 began by mending wrong answers, deleting what served only 0.1.0, and dividing the largest types. This counts what that did to the code.

## Method
A small program parsed every Go file under `internal/`, `cmd/` and `client/` with `go/parser`. It left out tests, `testdata` and `internal/testing`.
Helpers for tests that live beside their package, such as `routertest` and `enginetest`, count as product code at both commits.

- **Lines** are all lines of those files, with comments and blank ones.
- A **named duration** is a constant whose expression has a unit of package `time`. One that is derived from another, or is a variable so that tests can shorten it, is not counted as one.
- An **other numeric constant** is any other constant with a number in its expression, and no `iota`.
- A type's **methods** are those declared on it, and its **fields** those of its own struct.

## Figures
| | `292dc0cd` (0.2.0) | `82a8d7d9` | Change |
|---|---|---|---|
| Lines of product code | 76,909 | 81,080 | +4,171 |
| Of those, lines with a comment | 11,904 | 12,498 | +594 |
| Functions and methods | 4,530 | 4,842 | +312 |
| Named durations | 308 | 304 | -4 |
| Other numeric constants | 555 | 576 | +21 |

The eight types that had the most methods:

| Type | Methods before | After | Fields before | After |
|---|---|---|---|---|
| `replica.Replica` | 328 | 133 | 53 | 29 |
| `store.Store` | 173 | 145 | 37 | 38 |
| `placement.Planner` | 134 | 141 | 46 | 48 |
| `engine.DB` | 107 | 96 | 53 | 52 |
| `control.Agent` | 106 | 116 | 22 | 22 |
| `coordinator.Coordinator` | 66 | 72 | 25 | 25 |
| `resp.pipeline` | 57 | 53 | 34 | 33 |
| `node.storeHost` | 55 | 54 | 25 | 22 |

## What they say
The code has grown, and not shrunk: the mechanisms that mended wrong answers are larger than what was deleted. About 450 of the new lines are only
helpers of tests, which left `_test.go` files when [salvage left the engine](../decisions/salvage-apart.md). There are about as many named durations and numbers as before,
and 4 types still have over 100 methods, where 5 did.
