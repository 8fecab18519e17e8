// Package e2e tests whole clusters from the outside: real processes, sockets and
// disks, driven by the drover program and its clients. It has no code but tests.
package e2e
