// Package lincheck checks a record of what clients sent and got back: each key
// must behave as one register on which every operation takes effect at a single
// moment between its call and its return.
//
// Callers record every write to a key that they want checked, with times from
// one clock. Keys start out absent. A check that runs out of time is not a pass.
package lincheck
