# A node's start could stand still for a minute or two

**How it showed.** Twice in about 1,500 end-to-end jobs on crowded cores, a node ran but opened no port and logged nothing: once for over 90 s, and once for 60.

**Wrong guesses.** The first came after a node had executed itself anew, so we suspected that, and then the kernel. 11,000 such restarts showed nothing. The second came at a plain start, and its 60 s are the longest sleep of Go's monitor thread.

**Cause.** In Go 1.26.8, a goroutine that enters a system call first looks whether the world is being stopped, and only then marks itself as in the call. A stop that begins in between waits for the call to return, or for the monitor, which sleeps until the next timer.
With `--exit-with-stdin`, which `drover up`, `demo` and the tests pass, a goroutine begins a read that never returns just as the node sets `GOMAXPROCS`. No timer is set by then.
A program of ten lines that does only that stood still for 60.0005 s once in 104,000 tries, and in none of 137,000 with the read in the poller. Those counts alone prove little: the runtime's source and the 60 s do.

**Fix.** The node reads its input through the poller. Earlier releases still have the fault, so a local cluster writes one byte to each node a second after its start, which ends the read.

**Cost.** None. Any other call that blocks can still hold up a stop, until it returns or the monitor has woken twice. A running node always has a timer that is due within a second.

**Test.** `TestAnInheritedPipeIsReadThroughThePollerAtEachStart`. No test can bring the race about. A test that fails logs the stacks of any node that runs and does not listen.
