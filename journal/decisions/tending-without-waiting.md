# No loop waits for another's step to tend the store

## The problem
A trace of an old node during moves, on 4 cores, showed its two loops taking turns at the store's gate whenever both ran: 14 waits in 6 ms, for example. One loop ended a step that had left something to do alone, and waited for the other's step.
The other then waited for it. Each had to be woken, which took 0.1 to 0.5 ms, since [a loop that is tied to its thread](loops-go-first.md) needs a second thread for that. While [processors were short](spare-processors.md) it took up to 19.
So two loops did less than one would have.

## The options
| Option | Verdict |
|---|---|
| Tend only at the end of a turn, and not after each step (`f7deabba`) | On 12 real machines with no moves, the write p99 was 25.6 ms with it and 26.4 without, which is noise. The simulator checks the store's invariants after every step, and would have had to check less |
| Spin at the gate | Not built. It spends the CPU that such a node lacks |
| **Leave it to any loop that is in a step** | Chosen. That was the rule already for a step of over 500 µs, and that threshold is gone. The bound of 50 ms stays |

## Figures
`bench peak` with 4,000 ranges on an idle machine of 32 cores, three runs of each in turns. The host withheld CPU from the first run before.

| Callers | Thousands of writes a second, before | Now | p99 in ms, before | Now |
|---|---|---|---|---|
| 1 | 0.99; 1.00; 1.02 | 1.03; 0.98; 0.98 | 1.66; 1.65; 1.63 | 1.61; 1.70; 1.74 |
| 1,024 | 97; 111; 113 | 119; 117; 114 | 30.6; 15.3; 16.2 | 14.1; 14.5; 14.6 |
| 16,384 | 259; 293; 300 | 317; 303; 291 | 221; 125; 175 | 95; 98; 168 |

The gain there is small, about 4% with 1,024 callers. It was not measured by itself on machines that wake threads slowly. `TestALoopThatIsHeldUpHoldsUpOnlyItsShard` no longer lets time pass first, and hangs without this.
