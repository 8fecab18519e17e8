//go:build linux

package main

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/drover-kv/drover/client"
	"github.com/drover-kv/drover/tools/check/history"
)

// callTimeout is how long a caller waits for an answer.
const callTimeout = 20 * time.Second

func (r *run) dial() *client.Client {
	db, err := client.Dial(context.Background(), r.addrs(), client.WithCerts(r.admin.dir))
	r.must("dial", err)
	return db
}

// call sends op with the Go client, records it, and returns it with its answer.
func (r *run) call(db *client.Client, op history.Op) history.Op {
	ctx, cancel := context.WithTimeout(context.Background(), callTimeout)
	defer cancel()
	key, value := []byte(op.Key), encode(op.Key, op.Value)
	var err error
	op.Call = r.now()
	switch {
	case op.Kind == history.Get:
		value, _, err = db.Get(ctx, key)
		op.Value = decode(op.Key, value)
	case op.Kind == history.Increment:
		var sum int64
		sum, err = db.Increment(ctx, key, 1)
		op.Value = strconv.FormatInt(sum, 10)
	case op.Kind == history.Swap:
		var swapped bool
		swapped, err = db.CompareAndSet(ctx, key, []byte(op.Expect), value)
		op.Mismatch = err == nil && !swapped
	case op.Value == "":
		err = db.Delete(ctx, key)
	default:
		err = db.Put(ctx, key, value)
	}
	op.Return, op.Outcome = r.now(), outcome(err)
	if err != nil {
		op.Err = err.Error()
	}
	if op.Kind == history.Get && op.Outcome == history.Unknown {
		op.Outcome = history.Invalid // Reads never fail this way.
	}
	r.record(op)
	return op
}

func outcome(err error) history.Outcome {
	switch {
	case err == nil:
		return history.Done
	case errors.Is(err, client.ErrUnknown):
		return history.Unknown
	case errors.Is(err, client.ErrNotApplied):
		return history.Refused
	}
	return history.Invalid
}

// A redisConn speaks just enough of the Redis protocol, and never resends.
type redisConn struct {
	net.Conn
	in      *bufio.Reader
	id, seq int
	old     bool // Its node runs the old program.
}

var redisConns atomic.Int64

var redisCommands = map[history.Kind]string{history.Get: "GET", history.Increment: "INCR", history.Put: "SET", history.Swap: "SET"}

func (n *node) dialRedis() (*redisConn, error) {
	conn, err := net.DialTimeout("tcp", n.respAddr(), time.Second)
	if err != nil {
		return nil, err
	}
	c := &redisConn{Conn: conn, in: bufio.NewReader(conn), id: int(redisConns.Add(1)), old: n.old.Load()}
	if n.r.admin.config != nil {
		err = c.logIn(&n.r.admin, n.ip)
	}
	if err != nil {
		conn.Close()
		return nil, err
	}
	return c, nil
}

func (c *redisConn) logIn(as *credentials, host string) error {
	config := as.config.Clone()
	config.ServerName = host
	c.Conn = tls.Client(c.Conn, config)
	c.in = bufio.NewReader(c.Conn)
	deadline := c.SetDeadline(time.Now().Add(5 * time.Second))
	_, sent := c.Write(appendCommand(nil, "AUTH", as.password))
	_, refusal, err := c.readAny()
	if refusal != "" {
		return errors.New(refusal)
	}
	return errors.Join(deadline, sent, err, c.SetDeadline(time.Time{}))
}

// refuses reports whether an error says that nothing was applied, in the one spelling that no library resends.
func (c *redisConn) refuses(text string) bool {
	return strings.HasPrefix(text, "TRYAGAIN: ") || c.old && strings.HasPrefix(text, "TRYAGAIN")
}

// pipeline sends ops in one go and fills in their answers. It reports whether the connection is still good.
func (r *run) pipeline(c *redisConn, ops []history.Op) bool {
	var out []byte
	call := r.now()
	for _, op := range ops {
		command := []string{redisCommands[op.Kind], op.Key}
		if command[0] == "SET" {
			command = append(command, op.Value)
		}
		if op.Kind == history.Swap {
			command = append(command, "IFEQ", op.Expect)
		}
		if op.Command != nil {
			command = r.spell(op, call)
		}
		out = appendCommand(out, command...)
	}
	go c.Write(out) // A failure shows as a missing reply.
	var err error
	for i := range ops {
		op := &ops[i]
		c.seq++
		op.Conn, op.Seq, op.Call = c.id, c.seq, call
		if err == nil {
			err = c.readReply(op)
		}
		if err != nil {
			op.Outcome, op.Err = history.Lost, err.Error()
		}
		op.Return = r.now()
	}
	return err == nil
}

func appendCommand(out []byte, command ...string) []byte {
	out = fmt.Appendf(out, "*%d\r\n", len(command))
	for _, arg := range command {
		out = fmt.Appendf(out, "$%d\r\n%s\r\n", len(arg), arg)
	}
	return out
}

func (c *redisConn) readReply(op *history.Op) error {
	if c.in.Buffered() == 0 {
		if err := c.SetReadDeadline(time.Now().Add(callTimeout)); err != nil {
			return err
		}
	}
	if op.Command != nil {
		return c.readCommandReply(op)
	}
	line, err := c.in.ReadString('\n')
	if err != nil {
		return err
	}
	line = strings.TrimSpace(line)
	op.Outcome = history.Done
	switch {
	case line == "+OK" && (op.Kind == history.Put || op.Kind == history.Swap):
	case line == "$-1" && op.Kind != history.Increment && op.Kind != history.Put:
		op.Mismatch = op.Kind == history.Swap
	case strings.HasPrefix(line, ":") && op.Kind == history.Increment:
		op.Value = line[1:]
	case strings.HasPrefix(line, "$") && op.Kind == history.Get:
		size, _ := strconv.Atoi(line[1:])
		value := make([]byte, size+2)
		if _, err := io.ReadFull(c.in, value); err != nil {
			return err
		}
		op.Value = decode(op.Key, value[:size])
	case strings.HasPrefix(line, "-") && c.refuses(line[1:]):
		op.Outcome, op.Err = history.Refused, line
	case strings.HasPrefix(line, "-UNKNOWN"):
		op.Outcome, op.Err = history.Unknown, line
	default:
		op.Outcome, op.Err = history.Invalid, line
	}
	return nil
}
