# The first runs of `crowd` and `zones`

These only show that the runs work. Each is one run with seed 1, on four cores of a busy machine, at a hundredth to three hundredths of full size, at about `5d39b637`. None gave a wrong answer.

| Run | Scale | Result |
|---|---|---|
| `zones` | 0.03 | 729 moves, where the least is 262. No request failed |
| `crowd`, 4 clients | 0.03 | 24 to 40% of writes took an extra round trip during the moves, and 0.9% once even |
| `crowd`, 100 clients | 0.03 | 76%, and 47% once even. Write p99 was 7 times that of 4 clients |
| `crowd`, 1,000 clients | 0.01 | 92%. Their restart took 13.5 s, and 2,538 requests failed |
| The same | 0.03 | **The restart had not ended after 71 s,** 258,152 requests failed, and the read-back did not finish |

In the last, the load's process held 20,000 descriptors, which was its hard limit. So it is not known how much of that collapse is Drover's. A warm client takes about 12 with six nodes.
With clients that began cold, and one core for them, no request was answered for over a minute. The run therefore warms them first.
