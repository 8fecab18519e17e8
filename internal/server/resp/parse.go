package resp

import (
	"bufio"
	"bytes"
	"io"

	"github.com/drover-kv/drover/internal/base/wire"
)

const (
	readBufferBytes = 16 << 10
	maxInlineBytes  = 64 << 10 // With the end of the line.

	maxArgs         = 1 << 14
	maxCommandBytes = 16 << 20

	// A list of arguments that grew past this is not kept for the next command.
	keptArgs = 64

	// A command over the limits is skipped and refused. One that claims more
	// than this is taken for garbage instead.
	maxSkipped = 512 << 20

	// argOverhead stands for all that is kept about an argument besides its bytes.
	argOverhead = 256
)

// A protocolError is input after which the next command cannot be found.
type protocolError string

func (e protocolError) Error() string { return "ERR Protocol error: " + string(e) }

// A web page can make a browser send HTTP to any port, with commands in the body.
const errHTTP = protocolError("this port speaks the Redis protocol, not HTTP")

// It can also have the browser send a TLS hello or a STUN request, with commands in the session ticket or the user name.
const errBinary = protocolError("this port speaks the Redis protocol, without TLS")

// A refusal is the error reply to a command that is not carried out.
type refusal string

func (r refusal) Error() string { return string(r) }

const (
	errLongValue   = refusal("ERR an argument is longer than 1 MiB")
	errLongCommand = refusal("ERR a command may have at most 16384 arguments and 16 MiB")
	errNoMemory    = refusal(tryAgain + " " + noMemory)
)

// A parser reads commands. It allocates only what reserve has granted, so a
// length that the client merely claims costs nothing.
type parser struct {
	in      *bufio.Reader
	reserve func(bytes int) error
	args    [][]byte
	inlined bool // The latest command was a plain line, as no library sends.

	// dropped is lent the arguments of a command that gets errNoMemory, each cut to the length of a key. Of one that is too long, it gets only the name.
	dropped func(i int, arg []byte)
}

// drop passes on the arguments that have been kept, if the command is refused for lack of memory. It returns why.
func (p *parser) drop(why error) error {
	for i := 0; why != nil && i < len(p.args); i++ {
		if arg := p.args[i]; why == errNoMemory || i == 0 {
			p.dropped(i, arg[:min(len(arg), wire.MaxKeyBytes)])
		}
	}
	return why
}

// forget lets go of the latest command.
func (p *parser) forget() {
	clear(p.args)
	p.args, p.inlined = p.args[:0], false
	if cap(p.args) > keptArgs {
		p.args = nil
	}
}

// next returns a command's arguments, or none for a blank one. The caller may
// keep the arguments, but not the list. After a refusal, parsing can go on.
func (p *parser) next() ([][]byte, error) {
	p.forget()
	if _, err := p.in.Peek(1); err != nil {
		return nil, err
	}
	if length, size := p.split(); length > 0 {
		return p.take(length, size)
	}
	p.args = p.args[:0]
	if first, _ := p.in.Peek(1); first[0] != '*' {
		p.inlined = true
		return p.inline()
	}
	line, err := p.line()
	if err != nil {
		return nil, err
	}
	if string(line) == "*-1" {
		return nil, nil
	}
	count, ok := parseLength(line[1:])
	if !ok {
		return nil, protocolError("invalid multibulk length")
	}
	return p.array(count)
}

// split handles the usual case, of a short command that is well formed and all in the buffer.
// It points args into the buffer, and returns the command's length there and the size of
// its arguments. Otherwise the length is zero.
func (p *parser) split() (length, size int) {
	buffered, _ := p.in.Peek(p.in.Buffered())
	count, rest, ok := cutLength(buffered, '*')
	if !ok || count > keptArgs {
		return 0, 0
	}
	for range count {
		var n int
		n, rest, ok = cutLength(rest, '$')
		if !ok || len(rest) < n+2 || rest[n] != '\r' || rest[n+1] != '\n' {
			return 0, 0
		}
		p.args, rest, size = append(p.args, rest[:n]), rest[n+2:], size+n
	}
	return len(buffered) - len(rest), size
}

// cutLength reads a line that holds kind and a length of a few digits.
func cutLength(b []byte, kind byte) (n int, rest []byte, ok bool) {
	if len(b) == 0 || b[0] != kind {
		return 0, nil, false
	}
	i := 1
	for ; i < min(len(b), 7) && '0' <= b[i] && b[i] <= '9'; i++ {
		n = 10*n + int(b[i]-'0')
	}
	if i == 1 || len(b) < i+2 || b[i] != '\r' || b[i+1] != '\n' {
		return 0, nil, false
	}
	return n, b[i+2:], true
}

// take moves the arguments that split found out of the buffer, with one allocation for all.
func (p *parser) take(length, size int) ([][]byte, error) {
	p.in.Discard(length) // They stay intact until the next read.
	if err := p.reserve(size + argOverhead*len(p.args)); err != nil {
		return nil, p.drop(err)
	}
	all := make([]byte, 0, size)
	for i, arg := range p.args {
		all = append(all, arg...)
		p.args[i], all = all[:len(arg):len(arg)], all[len(arg):]
	}
	return p.args, nil
}

func (p *parser) line() ([]byte, error) {
	line, err := p.in.ReadSlice('\n')
	if err == bufio.ErrBufferFull {
		return nil, protocolError("too big count string")
	} else if err != nil {
		return nil, err
	}
	return bytes.TrimSuffix(line[:len(line)-1], []byte("\r")), nil
}

func parseLength(digits []byte) (n int, ok bool) {
	for _, d := range digits {
		if d < '0' || d > '9' || n > maxSkipped/10 {
			return 0, false
		}
		n = 10*n + int(d-'0')
	}
	return n, len(digits) > 0 && n <= maxSkipped
}

func (p *parser) array(count int) ([][]byte, error) {
	var refused error
	total := 0
	for i := range count {
		line, err := p.line()
		if err != nil {
			return nil, err
		}
		if len(line) == 0 || line[0] != '$' {
			return nil, protocolError("expected '$'")
		}
		size, ok := parseLength(line[1:])
		if !ok {
			return nil, protocolError("invalid bulk length")
		}
		switch total += size; {
		case refused != nil:
		case size > wire.MaxValueBytes:
			refused = p.drop(errLongValue)
		case count > maxArgs || total > maxCommandBytes:
			refused = p.drop(errLongCommand)
		default:
			refused = p.drop(p.reserve(size + argOverhead))
		}
		if refused == errNoMemory || refused != nil && i == 0 {
			arg, err := p.in.Peek(min(size, wire.MaxKeyBytes))
			if err != nil {
				return nil, err
			}
			p.dropped(i, arg)
		}
		if err := p.bulk(size, refused == nil); err != nil {
			return nil, err
		}
	}
	if refused != nil {
		return nil, refused
	}
	return p.args, nil
}

// bulk reads an argument and its line end, and keeps it or not.
func (p *parser) bulk(size int, keep bool) (err error) {
	if keep {
		p.args = append(p.args, make([]byte, size))
		_, err = io.ReadFull(p.in, p.args[len(p.args)-1])
	} else {
		_, err = p.in.Discard(size)
	}
	if err != nil {
		return err
	}
	end, err := p.in.Peek(2)
	if err != nil {
		return err
	}
	if string(end) != "\r\n" {
		return protocolError("an argument is longer than its length says")
	}
	_, err = p.in.Discard(2)
	return err
}
