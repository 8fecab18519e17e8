// Package wire defines what clients and nodes say to each other, and how it is encoded. It does
// no I/O: package transport frames and sends the bytes.
//
// A connection opens with a Hello. After that a client sends a Request or a Locate, and a node
// sends a Message or, to start a snapshot, an Offer.
//
// Decoders never panic, and return an error on any malformed input. A Request that decodes may
// still be over a limit, so a server must call Request.Validate. Callers must not change a Message
// once they have sent it.
//
// # Newer and older versions
//
// A later version may add to the end of a Hello or a Welcome, and this one ignores that. It may add
// an Op, or fields at the end of a Request, and this one answers Unsupported. It must answer a
// Request with only the codes and fields of the oldest version that could have sent it, since a
// client may be of any age. All else that passes between nodes changes only behind the cluster's
// version: see package version.
package wire
