// Package wire defines what clients and nodes say to each other, and how it is encoded. It does
// no I/O: package transport frames and sends the bytes.
//
// A connection opens with a Hello. After that a client sends a Request or a Locate, and a node
// sends a Message or, to start a snapshot, an Offer.
//
// Decoders never panic, and return an error on any malformed input. A Request that decodes may
// still be over a limit, so a server must call Request.Validate. Callers must not change a Message
// once they have sent it.
package wire
