# The cost of being awake

## The problem
`grow` took [1.23 times the CPU of release 0.2.0](../measurements/loops-beside-0.2.0.md), and nobody had a profile.
A count of context switches, by their stacks, gave a quarter of a node's to the monitor thread of Go's runtime.

## The loop keeps its processor while it waits
The loop never passes through Go's scheduler, so to the monitor it is a goroutine that has run for over 10 ms. Whenever the monitor found it in `epoll_wait`, it took its processor away, woke a thread for that,
and then slept fifty times for 20 µs. The wait is a raw call instead, which the runtime ends with a signal when it needs to.
