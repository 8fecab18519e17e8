# Shelves in a node

**The problem.** [Package `shelf`](shelves.md) was finished and unused. A node had to run on it, with every guard that users' only copy has on Pebble, and with nothing above `disk/` knowing which layout it has.

**The decision.** Shelves are a second *layout* of the one `engine.DB`, behind `--layout shelves`, which is off by default. Pebble keeps the records, and gets them only at checkpoints.
