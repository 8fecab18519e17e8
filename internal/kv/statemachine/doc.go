// Package statemachine is the state machine that each range's log drives: what the
// entries mean, and what applying them does to the data.
//
// Everything here is deterministic and free of I/O. Changes go into a batch that
// the caller writes, and the values that conditional writes need are passed in.
// Replicas that have applied the same entries have the same State, apart from
// Home and Term.
package statemachine
