// Package workload is larchmont, the traffic of a made-up freight firm, and the
// checker of every answer to it. It does no I/O: a driver asks it for requests,
// sends them, and hands back what came.
//
// The checker is sound: it reports only what no correct store could have said.
// For that it must be the only writer of its part of the keys.
package workload
