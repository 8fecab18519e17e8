package script

import (
	"encoding/json"
	"fmt"
	"math"
	"regexp"
	"strings"

	lua "github.com/yuin/gopher-lua"
)

// This is cjson's encode and decode. Package json cannot do all of it, since it replaces bytes that are not UTF-8.

var escaper = func() *strings.Replacer {
	pairs := []string{`"`, `\"`, `\`, `\\`, "/", `\/`, "\b", `\b`, "\f", `\f`, "\n", `\n`, "\r", `\r`, "\t", `\t`, "\x7f", `\u007f`}
	for c := range rune(' ') { // Earlier pairs come first.
		pairs = append(pairs, string(c), fmt.Sprintf(`\u%04x`, c))
	}
	return strings.NewReplacer(pairs...)
}()

func (t *text) Write(b []byte) (int, error) { return t.WriteString(string(b)) }

func (t *text) WriteString(s string) (int, error) {
	t.add(s)
	return len(s), nil
}

func (m *machine) encodeJSON(l *lua.LState) int {
	out := &text{m: m}
	m.encode(out, l.CheckAny(1), 0)
	return push(l, out.value())
}

func (m *machine) encode(out *text, value lua.LValue, depth int) {
	switch v := value.(type) {
	case lua.LString:
		out.add(`"`)
		_, _ = escaper.WriteString(out, string(v)) // A text returns no errors.
		out.add(`"`)
	case lua.LNumber:
		if math.IsInf(float64(v), 0) || math.IsNaN(float64(v)) {
			m.l.RaiseError("Cannot serialise number: must not be NaN or Inf")
		}
		out.add(formatNumber(float64(v), 14))
	case lua.LBool:
		out.add(v.String())
	case *lua.LTable:
		m.encodeTable(out, v, depth+1)
	default:
		if value != lua.LNil && value != m.null {
			m.l.RaiseError("Cannot serialise %v: type not supported", value.Type())
		}
		out.add("null")
	}
}

// countKeys returns how many t has, how many of those are positive integers, and the highest of these.
func (m *machine) countKeys(t *lua.LTable) (keys, indexes, last int) {
	m.eachKey(t, func(key lua.LValue) {
		keys++
		if n, _ := key.(lua.LNumber); n >= 1 && float64(n) == math.Floor(float64(n)) {
			indexes, last = indexes+1, max(last, int(min(n, math.MaxInt32)))
		}
	})
	return keys, indexes, last
}

func (m *machine) encodeTable(out *text, t *lua.LTable, depth int) {
	keys, indexes, last := m.countKeys(t)
	switch isArray := keys > 0 && indexes == keys; {
	case depth > maxDepth:
		m.stop(errDeepData)
	case isArray && last > max(2*keys, 10):
		m.l.RaiseError("Cannot serialise table: excessively sparse array")
	case isArray:
		for i := range last {
			out.add("[,"[min(i, 1):][:1])
			m.encode(out, itemOf(t, i+1), depth)
		}
		out.add("]")
	default:
		out.add("{")
		for key, value := m.behind(t, lua.LNil); key != lua.LNil; key, value = m.behind(t, key) {
			name, ok := textOf(key)
			if !ok {
				m.l.RaiseError("Cannot serialise table: a key must be a number or string")
			}
			m.encode(out, lua.LString(name), depth)
			out.add(":")
			m.encode(out, value, depth)
			keys--
			out.add(","[:min(keys, 1)])
		}
		out.add("}")
	}
}

// looseTokens matches the strings and numbers of Redis's cjson, which also takes such as nan, 0x10 and a raw line end.
var looseTokens = regexp.MustCompile(`"(?s:[^"\\]|\\.)*"|[-+\d][-+.\w]*|(?i:inf|nan)\w*`)

func (m *machine) decodeJSON(l *lua.LState) int {
	d := decoder{m, textAt(l, 1)}
	m.spend(2 * len(d.rest))
	if !json.Valid([]byte(d.rest)) {
		m.work(len(d.rest))
		if text, _, _ := strings.Cut(d.rest, "\x00"); json.Valid(looseTokens.ReplaceAllLiteral([]byte(text), []byte(`""`))) {
			m.missed = true
		}
		l.RaiseError("Expected valid JSON")
	}
	return push(l, d.value(0))
}

// A decoder reads JSON that is known to be valid.
type decoder struct {
	m    *machine
	rest string
}

// peek returns the first byte of the next value, or of the end of an object or array.
func (d *decoder) peek() byte {
	d.rest = strings.TrimLeft(d.rest, " \t\r\n,:")
	return d.rest[0]
}

func (d *decoder) take(n int) (taken string) {
	taken, d.rest = d.rest[:n], d.rest[n:]
	return taken
}

func (d *decoder) value(depth int) lua.LValue {
	d.m.work(1)
	switch first := d.peek(); {
	case depth > maxDepth:
		d.m.stop(errDeepData)
	case first == '{' || first == '[':
		d.take(1)
		d.m.spend(fieldBytes)
		t := d.m.l.CreateTable(0, 0)
		for i := 1; d.peek() != '}' && d.peek() != ']'; i++ {
			var key lua.LValue = lua.LNumber(i)
			if first == '{' {
				key = d.value(depth)
			}
			d.m.rawSet(t, key, d.value(depth+1))
		}
		d.take(1)
		return t
	case first == '"':
		return d.text()
	}
	switch word := d.take(len(d.rest) - len(strings.TrimLeft(d.rest, "+-.0123456789Eaeflnrstu"))); word {
	case "null":
		return d.m.null
	case "true", "false":
		return lua.LBool(word == "true")
	default:
		n, _ := parseNumber(word)
		return lua.LNumber(n)
	}
}

func (d *decoder) text() lua.LValue {
	d.take(1)
	var out strings.Builder
	for {
		out.WriteString(d.take(strings.IndexAny(d.rest, `"\`)))
		end := 0
		for d.rest[end] == '\\' {
			if d.rest[end+1] == 'u' {
				end += len("0000")
			}
			end += len(`\n`)
		}
		if end == 0 {
			d.take(1)
			return lua.LString(out.String())
		}
		var unescaped string
		d.m.work(8)
		escaped := d.take(end)
		_ = json.Unmarshal([]byte(`"`+escaped+`"`), &unescaped)                                    // It is valid.
		if strings.Count(unescaped, "\ufffd") > strings.Count(strings.ToLower(escaped), "ufffd") { // Half of a surrogate pair.
			d.m.l.RaiseError("Expected value but found invalid unicode escape code")
		}
		out.WriteString(unescaped)
	}
}
