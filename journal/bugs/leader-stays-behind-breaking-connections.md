# A leader whose connections keep being reset can stay for over 5 s

Status: open.

**Who found it.** A copy of `clients-large-values` that repeats only its last fault, after [the first cause](followers-miss-a-step-down.md) was mended.

**How it shows.** One packet in 50 resets one node's connections for 7 s. In 2 of 24 such faults a range was silent for 5.0 and 5.2 s. In 4 of the 24, some ranges took no write through another node's Redis port for over 5 s, and the check failed.

**Causes.** The connections for Raft exist about a tenth of the time, while heartbeats mostly pass.

- `Judge.Ignores` takes the loss for an overload. A lost probe counts as a long queue, and a follower's silence is forgotten whenever its credit returns. A trace showed each keeping a leader that had committed nothing for over 2.5 s.
- A leader that commits in bursts with one follower has no reason to step down. A third node may meanwhile get no request through to it. That is inferred from two traces.

**What was tried.** A link backs off from connections that break within a second. We had it do so only if they had carried nothing. Then 2 of 24 faults failed, both through Redis, and the longest silence was 4.4 s.
That is no cure, and too few runs to tell from luck. It would also let one bad peer spend most of a node's budget for dials, so it was not kept. With no such backoff at all, one run of eight faults passed.

**Not tried.** To excuse no silence during which the connection broke. Overloaded nodes may lose connections too, so that needs the runs with starved nodes.

**Test.** `clients-large-values` of `tools/check`, where this is an expected failure.
