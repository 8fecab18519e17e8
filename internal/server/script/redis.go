package script

import (
	"bytes"
	"crypto/sha1"
	"encoding/hex"
	"fmt"
	"strconv"
	"strings"

	lua "github.com/yuin/gopher-lua"
)

// Name returns the digest by which EVALSHA names a script.
func Name[T string | []byte](source T) string {
	return hex.EncodeToString(new(sha1.Sum([]byte(source)))[:])
}

func (m *machine) openRedis() {
	ignore := func(l *lua.LState) int { return 0 }
	t := m.module("redis", map[string]lua.LGFunction{
		"pcall": func(l *lua.LState) int { return push(l, m.command()) },
		"call": func(l *lua.LState) int {
			result := m.command()
			if _, failed := fieldOf(result, "err"); failed {
				l.Error(result, 0)
			}
			return push(l, result)
		},
		"status_reply": func(l *lua.LState) int { return push(l, m.withField("ok", textAt(l, 1))) },
		"error_reply": func(l *lua.LState) int {
			text := strings.TrimPrefix(textAt(l, 1), "-")
			if !strings.Contains(text, " ") {
				text = "ERR " + text[:min(len(text), maxLineBytes)]
			}
			return push(l, m.withField("err", text))
		},
		"sha1hex": func(l *lua.LState) int {
			m.spend(len(textAt(l, 1)))
			return push(l, lua.LString(Name(textAt(l, 1))))
		},
		"setresp": func(l *lua.LState) int {
			if numberAt(l, 1) != 2 {
				m.missed = true
				l.RaiseError("a script gets its replies only in RESP2")
			}
			return 0
		},
		"replicate_commands": func(l *lua.LState) int { return push(l, lua.LTrue) },
		"log":                ignore,
	})
	for level, name := range []string{"LOG_DEBUG", "LOG_VERBOSE", "LOG_NOTICE", "LOG_WARNING"} {
		t.RawSetString(name, lua.LNumber(level))
	}
	m.globals.RawSetString("server", t) // Valkey's name for it.
}

func (m *machine) list(items [][]byte) *lua.LTable {
	t := m.l.CreateTable(len(items), 0)
	for i, item := range items {
		m.spend(len(item) + valueBytes)
		t.RawSetInt(i+1, lua.LString(item))
	}
	return t
}

func (m *machine) withField(name, text string) *lua.LTable {
	m.spend(firstBytes/2 + len(text))
	t := m.l.CreateTable(0, 1)
	t.RawSetString(name, lua.LString(text))
	return t
}

func fieldOf(v lua.LValue, name string) (string, bool) {
	t, isTable := v.(*lua.LTable)
	if !isTable {
		return "", false
	}
	text, found := t.RawGetString(name).(lua.LString)
	return string(text), found
}

// command carries out the one in the arguments.
func (m *machine) command() lua.LValue {
	args := make([][]byte, m.l.GetTop())
	for i := range args {
		switch v := m.l.Get(i + 1).(type) {
		case lua.LString:
			m.spend(len(v) + valueBytes)
			args[i] = []byte(v)
		case lua.LNumber:
			args[i] = []byte(formatNumber(float64(v), 17))
		default:
			return m.withField("err", "ERR Lua redis lib command arguments must be strings or integers")
		}
	}
	if len(args) == 0 {
		return m.withField("err", "ERR Please specify at least one argument for this redis lib call")
	}
	reply, err := m.Call(args)
	m.stop(err)
	m.spend(len(reply))
	value, _ := m.readReply(reply)
	return value
}

func (m *machine) readReply(b []byte) (_ lua.LValue, rest []byte) {
	line, rest, _ := bytes.Cut(b[1:], []byte("\r\n"))
	switch b[0] {
	case '+':
		return m.withField("ok", string(line)), rest
	case '-':
		return m.withField("err", string(line)), rest
	}
	n, _ := strconv.Atoi(string(line))
	switch {
	case b[0] == ':':
		return lua.LNumber(n), rest
	case n < 0:
		return lua.LFalse, rest
	case b[0] == '$':
		return lua.LString(rest[:n]), rest[n+2:]
	}
	m.spend(fieldBytes + n*valueBytes)
	t := m.l.CreateTable(n, 0)
	for i := range n {
		var item lua.LValue
		item, rest = m.readReply(rest)
		t.RawSetInt(i+1, item)
	}
	return t, rest
}

// maxLineBytes cuts the text of an error or a status.
const maxLineBytes = 4 << 10

// A line end in such a text would pass for the start of the next reply.
var oneLine = strings.NewReplacer("\r", " ", "\n", " ")

func appendLine(b []byte, kind byte, text string) []byte {
	return append(append(append(b, kind), oneLine.Replace(text[:min(len(text), maxLineBytes)])...), "\r\n"...)
}

func (m *machine) appendReply(b []byte, value lua.LValue, depth int) []byte {
	before := len(b)
	switch v := value.(type) {
	case lua.LString:
		m.spend(2*len(v) + valueBytes)
		return append(append(appendLine(b, '$', strconv.Itoa(len(v))), v...), "\r\n"...)
	case lua.LNumber:
		b = appendLine(b, ':', strconv.FormatInt(int64(v), 10))
	case *lua.LTable:
		if text, failed := fieldOf(v, "err"); failed {
			b = appendLine(b, '-', text)
		} else if text, isStatus := fieldOf(v, "ok"); isStatus {
			b = appendLine(b, '+', text)
		} else if n, isDouble := v.RawGetString("double").(lua.LNumber); isDouble {
			return m.appendNumber(b, ',', formatNumber(float64(n), 17))
		} else if text, isBig := fieldOf(v, "big_number"); isBig {
			return m.appendNumber(b, '(', text)
		} else {
			return m.appendList(b, v, depth+1)
		}
	default:
		switch {
		case value == lua.LTrue:
			b = append(b, ":1\r\n"...)
		case m.RESP3:
			b = append(b, "_\r\n"...)
		default:
			b = append(b, "$-1\r\n"...)
		}
	}
	m.spend(2 * (len(b) - before))
	return b
}

// appendNumber appends one of a kind that RESP2 sends as a string.
func (m *machine) appendNumber(b []byte, kind byte, text string) []byte {
	if !m.RESP3 {
		return m.appendReply(b, lua.LString(text), 0)
	}
	m.spend(3*len(text) + valueBytes)
	return append(append(append(b, kind), oneLine.Replace(text)...), "\r\n"...)
}

// appendKeys appends a set of the keys of t, or with kind '%' a map of them to their values. RESP2 has an array for both.
func (m *machine) appendKeys(b []byte, kind byte, t *lua.LTable, depth int) []byte {
	var items []lua.LValue
	n := 0
	for key, value := m.behind(t, lua.LNil); key != lua.LNil; key, value = m.behind(t, key) {
		m.spend(2 * valueBytes)
		items, n = append(items, key), n+1
		if kind == '%' {
			items = append(items, value)
		}
	}
	if !m.RESP3 {
		kind, n = '*', len(items)
	}
	m.spend(valueBytes)
	m.work(m.instructionSteps())
	b = appendLine(b, kind, strconv.Itoa(n))
	for _, item := range items {
		b = m.appendReply(b, item, depth)
	}
	return b
}

// appendList appends the map or the set that t wraps, or else its items before the first nil.
func (m *machine) appendList(b []byte, t *lua.LTable, depth int) []byte {
	if depth > maxDepth {
		m.stop(fmt.Errorf("%w: its reply is nested over %d deep", ErrLimit, maxDepth))
	} else if pairs, isMap := t.RawGetString("map").(*lua.LTable); isMap {
		return m.appendKeys(b, '%', pairs, depth)
	} else if members, isSet := t.RawGetString("set").(*lua.LTable); isSet {
		return m.appendKeys(b, '~', members, depth)
	}
	n := 0
	for itemOf(t, n+1) != lua.LNil {
		n++
	}
	m.spend(valueBytes)
	b = appendLine(b, '*', strconv.Itoa(n))
	for i := range n {
		b = m.appendReply(b, itemOf(t, i+1), depth)
	}
	return b
}

// replyTo returns the reply of a script that has raised err.
func replyTo(err error) []byte {
	raised := raisedBy(err)
	if text, failed := fieldOf(raised, "err"); failed {
		return appendLine(nil, '-', text)
	}
	return appendLine(nil, '-', fmt.Sprintf("ERR %.*s", maxLineBytes, raised.String()))
}
