// Package localcluster runs a cluster on this machine, one process per node. It is
// what up, demo, bench, chaos and the end-to-end tests stand on.
//
// A node keeps its ports and its directory across restarts, logs to a file, and
// never outlives the process that started it.
package localcluster
