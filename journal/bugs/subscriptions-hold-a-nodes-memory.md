# Subscriptions hold all of a node's memory for clients

Status: fixed.

**Who found it.** Independent tests at the limits, and of rights.

**How it showed.** With `--memory 1GiB`, 40 connections with about 8,400 channels each all hung. 90 s after their client had left, the node still listed them, and refused another host's `SET` of 40 KB.
Idle subscribers of one credential had 47 of another's 88 commands refused.

**Cause.** Subscriptions counted as a backlog, so the node stopped reading the only connections that could free them, and never saw them close. Nothing bounded their sum, or took any back.

**Fix.** What a connection keeps [no longer stops its reader](pipelines-pass-each-other.md). Subscriptions may have half of the clients' memory. Beyond that the party with the most loses its largest connection to one that has less, and is itself refused.
A subscriber that the node closes loses its subscriptions at once, and not when its reader has noticed. Each is now charged 640 bytes in place of 384, since the node also keeps it for others' counts. So such a node takes about 100,000, where it hung at 336,000.

**Test.** `TestSubscriptionsLeaveMemoryToOthersAndGiveItBack`.
