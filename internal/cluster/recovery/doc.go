// Package recovery is `drover recover`. It rebuilds the keys of every range that can no longer commit,
// because a majority of its stores is lost or all its copies are damaged. It needs no system range.
//
// Run drives a recovery from any one node, and a Survivor does each node's part. Package plan makes
// the choices. A recovery has a number, and each step ends on all survivors before the next begins:
//
//  1. Census. Every store that anyone knows of must answer, or be named as lost.
//  2. Bar. Each survivor durably shuts out all other stores, and takes no more steps of an earlier recovery.
//     It keeps the entries that lead to each split in its logs, until some recovery is recorded.
//  3. Probe. A range that commits an entry is left alone, unless it was fenced before. All other keys are dead.
//  4. Fence. Each survivor sets aside its replicas of the dead keys, for ever.
//  5. Rebuild. The member list takes the bar, and retires the lost stores. The node with the best copy of some keys replays
//     the surviving logs over it, and starts the result as a new range with one voter. The planner then gives it two more.
//  6. Record. The member list remembers the recovery.
//
// A node also keeps the files of a store that it has retired, and its data from before damage. These
// "kept files" are searched for copies too. census.go has step 1, and run.go drives the rest. survivor.go
// has a node's side of steps 1 to 4, and inventory.go, leftovers.go and rebuild.go its side of step 5.
//
// It promises that:
//
//   - A key has one range at a time, provided that the lost stores stay stopped.
//   - A working range that step 3 mistakes for dead loses nothing, since step 5 reads all its logs.
//   - Keys of which only a leftover without any of them survives count as having no copy.
//   - No step deletes a copy or a log. After an interruption, Run takes the same steps under the next number.
//
// Like package reporter, it starts no goroutine and reaches the world only through its Env and Host,
// so that the simulator runs it too. See journal/decisions/recover.md.
package recovery
