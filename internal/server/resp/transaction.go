package resp

// A transaction is what a connection has sent since MULTI. None is carried out yet. It is answered as Redis answers one that
// it discards, a form that every library knows: they send a transaction's commands without a look at the reply to MULTI.
type transaction struct{}

const errNoTransactions = "EXECABORT Transaction discarded: Drover has no transactions, so none of its commands was applied"

// queues reports whether a command waits for EXEC. The others are carried out at once, as in Redis.
func (*transaction) queues(v *verb) bool {
	return v.name != "exec" && v.name != "discard" && v.name != "multi" && v.name != "quit"
}

// queue takes a command that its client may send, and that has the right number of arguments.
func (*transaction) queue(*verb, [][]byte) *command { return replying([]byte("+QUEUED\r\n")) }

// commit returns the one command that stands for all that were queued.
func (*transaction) commit() *command { return refusing(errNoTransactions) }

func (c *conn) multi([][]byte) *command {
	if c.transaction != nil {
		return refusing("ERR MULTI calls can not be nested")
	}
	c.transaction = new(transaction)
	return ok()
}

func (c *conn) exec([][]byte) *command {
	t := c.transaction
	if t == nil {
		return refusing("ERR EXEC without MULTI")
	}
	c.transaction = nil
	return t.commit()
}

func (c *conn) discard([][]byte) *command {
	if c.transaction == nil {
		return refusing("ERR DISCARD without MULTI")
	}
	c.transaction = nil
	return ok()
}
