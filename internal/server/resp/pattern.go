package resp

import "bytes"

// A pattern is a glob as Redis reads it: * for any bytes, ? for any one, [a-c] and [^a-c] for one of
// a class, and \ to take the next byte literally. Go's path.Match will not do, since it
// stops at slashes and reads UTF-8.
type pattern []byte

// span returns the keys that begin with the pattern's literal prefix. No others can match.
func (p pattern) span() (start, end []byte) {
	for len(p) > 0 && p[0] != '*' && p[0] != '?' && p[0] != '[' {
		var b byte
		b, p = p.cutLiteral()
		start = append(start, b)
	}
	for i := len(start) - 1; i >= 0; i-- {
		if start[i] < 0xff {
			return start, append(start[:i:i], start[i]+1)
		}
	}
	return start, nil
}

// literals returns the runs of text that a key must have, in order. The first is its prefix, and any may be empty.
func (p pattern) literals() (runs []string) {
	var run []byte
	for len(p) > 0 {
		if p[0] == '*' || p[0] == '?' || p[0] == '[' {
			runs, run = append(runs, string(run)), run[:0]
			p, _ = p.matchByte(0)
		} else {
			var b byte
			b, p = p.cutLiteral()
			run = append(run, b)
		}
	}
	return append(runs, string(run))
}

// mostSteps returns about how many bytes of p matches may have to read for a key of that length.
func (p pattern) mostSteps(keyBytes int) int {
	_, afterStar, _ := bytes.Cut(p, []byte("*"))
	return len(p) + len(afterStar)*keyBytes
}

func (p pattern) matches(key []byte) bool {
	fits, _ := p.match(key)
	return fits
}

// match takes time in proportion to the product of the lengths at worst. After a mismatch it
// need only let the latest star take one more byte, since that star can take whatever an earlier one could.
func (p pattern) match(key []byte) (fits bool, steps int) {
	var afterStar pattern
	starEnd := -1 // Where in key the bytes that the latest star has taken end.
	for i := 0; i < len(key) || len(p) > 0; {
		if len(p) > 0 && p[0] == '*' {
			p, steps = p[1:], steps+1
			if len(p) == 0 {
				return true, steps
			}
			afterStar, starEnd = p, i
			continue
		}
		if len(p) > 0 && i < len(key) {
			rest, ok := p.matchByte(key[i])
			steps += len(p) - len(rest)
			if ok {
				p, i = rest, i+1
				continue
			}
		}
		if starEnd < 0 || starEnd == len(key) {
			return false, steps
		}
		starEnd++
		p, i = afterStar, starEnd
	}
	return true, steps
}

// matchByte compares b with the first element of p. It takes a star for a literal one.
func (p pattern) matchByte(b byte) (rest pattern, ok bool) {
	switch p[0] {
	case '?':
		return p[1:], true
	case '[':
		return p[1:].matchClass(b)
	}
	want, rest := p.cutLiteral()
	return rest, b == want
}

// matchClass is given what follows the opening bracket. A class that is never closed ends with the pattern.
func (p pattern) matchClass(b byte) (rest pattern, ok bool) {
	negated := len(p) > 0 && p[0] == '^'
	if negated {
		p = p[1:]
	}
	for len(p) > 0 && p[0] != ']' {
		var from, to byte
		if len(p) >= 3 && p[0] != '\\' && p[1] == '-' {
			from, to, p = min(p[0], p[2]), max(p[0], p[2]), p[3:]
		} else {
			from, p = p.cutLiteral()
			to = from
		}
		ok = ok || from <= b && b <= to
	}
	return p[min(len(p), 1):], ok != negated
}

func (p pattern) cutLiteral() (byte, pattern) {
	if p[0] == '\\' && len(p) > 1 {
		return p[1], p[2:]
	}
	return p[0], p[1:]
}
