# The long runs of 0.3.0

They shared one busy machine with other checks. Each is reported as it ended.

| Run | Commit | Result |
|---|---|---|
| 10,000 disasters, from seed 48000000 | `6e25dc8c` | **One failed:** in 48007587, `recover` set aside a range that had a majority |
| 100,000 seeds, from 48100000 | `6e25dc8c` | **Stopped after about 11,000, of which 14 failed,** none by a loss or a wrong answer. Twelve came from [one change](full-on-four-cores.md), which is removed. 48105200 and 48108077 still fail |
| About 12,000 seeds, from 48200000 | `818902d6` | **Three failed.** In two, [replicas differed](../bugs/replicas-differ-in-their-records.md). In 48208205, a range with a majority ended a write as unknown. Five more met the known bug of the late voter |
| `chaos --seed 4801 --for 30m` | `6e25dc8c` | 220 faults, 7,905 moves and 3.4 million answers, with no loss or wrong answer. **It failed on time:** 536 requests were late, with silences of up to 24 s, and 4 were not refused in time |

The nine cases that the verdict of `chaos` prints lie between 1,058 and 1,093 s. A job of higher priority, which we had started, took all cores at about that time, and is the likely cause. The run was not repeated.
