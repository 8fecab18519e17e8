// Package wire defines what clients and nodes say to each other, and how it is
// encoded. It does no I/O. Decoders return an error on any bad input.
//
// A connection opens with a Hello. After that a client sends a Request or a Locate,
// and a node a Message or an Offer. Package transport frames them.
package wire
