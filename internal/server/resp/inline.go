package resp

import (
	"bufio"
	"bytes"
	"slices"
	"strconv"
)

// This file parses a command as a person types it, or writes it into a file for redis-cli --pipe: words, which may be quoted.

const blanks = " \t\r\v\f"

func (p *parser) inline() ([][]byte, error) {
	line, err := p.longLine()
	if err != nil {
		return nil, err
	}
	size := len(line)
	if isHTTP(line) {
		return nil, errHTTP
	}
	for line = bytes.TrimLeft(line, blanks); len(line) > 0; line = bytes.TrimLeft(line, blanks) {
		word, rest, ok := cutWord(line)
		if !ok {
			return nil, protocolError("unbalanced quotes in request")
		}
		p.args, line = append(p.args, word), rest
	}
	if len(p.args) > maxArgs {
		return nil, p.drop(errLongCommand)
	}
	if err := p.reserve(size + argOverhead*len(p.args)); err != nil {
		return nil, p.drop(err)
	}
	return p.args, nil
}

// longLine returns the next line, which may be longer than the buffer.
func (p *parser) longLine() (line []byte, _ error) {
	piece, err := p.in.ReadSlice('\n')
	if len(piece) > 0 && piece[0] < ' ' && !slices.Contains([]byte("\t\r\n"), piece[0]) {
		return nil, errBinary
	}
	for ; err == bufio.ErrBufferFull; piece, err = p.in.ReadSlice('\n') {
		if len(line)+len(piece) >= maxInlineBytes {
			return nil, protocolError("too big inline request")
		}
		// Without the rest of the line, nobody can tell which later commands must not overtake it.
		if p.reserve(len(piece)) != nil {
			return nil, protocolError("no memory for so long an inline request just now")
		}
		line = append(line, piece...)
	}
	if err != nil {
		return nil, err
	} else if line != nil {
		piece = append(line, piece...)
	}
	return bytes.TrimSuffix(piece[:len(piece)-1], []byte("\r")), nil
}

// isHTTP reports whether line begins a request, or is the header that every one has. No command of Redis looks like either.
func isHTTP(line []byte) bool {
	method, rest, _ := bytes.Cut(line, []byte(" "))
	startsWithHost := len(method) >= len("Host:") && is(method[:len("Host:")], "Host:")
	return startsWithHost || is(method, "POST") ||
		slices.Contains([]string{"GET", "HEAD", "PUT", "DELETE", "CONNECT", "OPTIONS", "TRACE", "PATCH"}, string(method)) &&
			(bytes.HasSuffix(rest, []byte(" HTTP/1.1")) || bytes.HasSuffix(rest, []byte(" HTTP/1.0")))
}

// cutWord returns a copy of the word that line starts with, and what follows it. A quote may open within a word, and its close ends that.
func cutWord(line []byte) (word, rest []byte, ok bool) {
	open := bytes.IndexAny(line, " \t\r\"'")
	if open < 0 {
		return slices.Clone(line), nil, true
	}
	word, quote := append([]byte{}, line[:open]...), line[open]
	if quote != '"' && quote != '\'' {
		return word, line[open:], true
	}
	for i := open + 1; i < len(line); i++ {
		c := line[i]
		if c == quote {
			rest = line[i+1:]
			return word, rest, len(rest) == 0 || bytes.ContainsAny(rest[:1], blanks)
		}
		if c == '\\' && i+1 < len(line) && (quote == '"' || line[i+1] == quote) {
			var used int
			c, used = unescape(line[i+1:])
			i += used
		}
		word = append(word, c)
	}
	return nil, nil, false
}

// unescape reads what follows a backslash.
func unescape(text []byte) (c byte, used int) {
	if text[0] == 'x' && len(text) >= 3 {
		if n, err := strconv.ParseUint(string(text[1:3]), 16, 8); err == nil {
			return byte(n), 3
		}
	}
	if i := bytes.IndexByte([]byte("nrtba"), text[0]); i >= 0 {
		return "\n\r\t\b\a"[i], 1
	}
	return text[0], 1
}
