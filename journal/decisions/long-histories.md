# Deciding long histories

## The problem
Two 37-minute runs of `drover chaos` failed the check of a key's history, and their histories were lost. Both were run
twice more at the same commit, `ad83c1d`. One of the four failed again (seed 345): the check of one key, with 6,621
operations and 67 writes of unknown outcome, used up its minute.

Such a write may apply at any later time, so it stays as a *doubt* that can excuse an answer. Porcupine follows one order at
a time, and spends a doubt wherever that order is wrong, though a better order needed none. If it later meets an answer that
it cannot explain, it has to go back through the ways to have spent them. `lateDelete` in the tests is a history built like
that, and Porcupine does not decide it in 60 s, right or wrong. Its path on the real key was not traced.

## Options
| Option | Result |
|---|---|
| More time | Not tried: the search is exponential in the doubts |
| End a doubt after 60 s | Not built. The guarantees set no such limit, so it could fail a correct store |
| Follow every order at once (`sweep.go`) | Chosen. That key passes in 0.05 s |

A sweep cuts the history wherever nothing is outstanding, and carries over every state that may hold. Where two orders
meet, the one with more doubts left covers the other. If too many states remain, it runs twice: dropping some, which proves
only a pass, and pooling their doubts, which proves only a violation. If neither proves anything, it keeps more.

Porcupine still goes first, since a sweep is exponential in the writes that overlap, as they do behind long queues.

## Can it be trusted?
- It agrees with Porcupine on the plain model, in which unknown writes stay open for ever, on 2,000,000 random histories of
  6 to 17 operations, 637,950 of them illegal. Dropping alone erred 1,649 times and pooling alone 171, each only its own way.
- Of six mistakes put into it on purpose, that test caught five. The sixth, in `pool`, now has a test of its own.
- On the four 37-minute histories it passed all 1,504 keys that are written more than once, in at most 0.37 s each.
  Porcupine passed 1,503 of them. With one stale read put into each of the 1,024 registers, it proved every one wrong, in
  at most 0.8 s.
- The spot where Porcupine stopped is legal by hand: a compare-and-set of unknown outcome applied, and a read saw it while a
  later put was still open.

## Not done
The history goes to disk as it grows, but the check loads all of it. Judging 2.8 million requests again takes 29 s on 8 cores.
