# A blocked pop ran for a client whose close was stuck behind its commands

**Who found it.** The independent check of collections, from the promise that no pop runs for a client that has left. No release had it.

**How it showed.** A client sent `BRPOP q 0`, then 300 KB of `SET`s, and closed. Two seconds later another pushed a job, and that was popped and lost. With 10 KB behind the pop it stayed.

**Cause.** A blocked connection is not read, and the node asks the kernel whether the peer has closed. But a close travels behind the data. Once the socket is full it stays in the client's kernel, and the connection looks open.

| Option | |
|---|---|
| Read on into memory while blocked, as Redis does | That needs a limit too, and so this rule beyond it. The order of a pipeline after an error and after a pause rests on how far the socket has been read |
| Probe the peer | A closed socket resets only on data, and no byte can be sent before the reply is known. It answers a keepalive |
| Close the connection | A library would send the whole pipeline again, and meet the same |
| **Refuse the pop** | Chosen. A command that has waited, and would take something, gets `TRYAGAIN` if 32 KiB or more lie unread. Later commands on its keys fail with it, as after any failed write |

**Cost.** A client that is still there, and sends that much behind a waiting pop, gets the error in place of the element. One that uses a connection of its own for blocking, as libraries advise, never does.

**What is left.** A client whose machine or network has gone sends no close at all, as with Redis. `BLMOVE` keeps the element then.

**Tests.** `TestNoPopRunsForAClientWhoseCloseIsStuck` lost the element on real sockets. The simulated network of the other tests has no full sockets. `TestABlockedCommandWithMuchBehindIt` has the rule.
