package resp

const behindFailure = "an earlier command of this connection has failed"

// A guard keeps a connection's commands from passing one that has ended as TRYAGAIN or UNKNOWN.
//
// It refuses all of them until the node, with that error or later, sends replies at a break: when it has read all input, and that ends with
// a whole command. The client may have sent what came before without knowing, as the rest of a long pipeline. What comes later
// may be its answer to the error, and passes. A refusal prolongs nothing, or a connection in constant use would be refused for ever.
//
// It does no I/O and reads no clock. It knows commands by their places in the order sent, which begin at 1,
// and moments by how many bytes the connection had received. The zero guard refuses nothing.
type guard struct {
	cause uint64 // The place of the command that has failed, or zero.
	told  bool   // Its error has been sent, and there has been a break,
	until uint64 // after so many bytes.
}

// fail takes the place of a command that has failed, and whose reply has not been sent.
func (g *guard) fail(place uint64) {
	if g.cause == 0 {
		g.cause = place
	}
}

// sending notes that the replies up to a place are about to be sent. It asks about the input only while it waits for a break.
func (g *guard) sending(place uint64, input func() (arrived uint64, atBreak bool)) {
	if g.cause != 0 && g.cause <= place && !g.told {
		g.until, g.told = input()
	}
}

// refuses takes each command in its turn, as the byte of the input at or after which it begins.
func (g *guard) refuses(offset uint64) bool {
	if g.told && offset >= g.until {
		*g = guard{}
	}
	return g.cause != 0
}
