package collection

import (
	"bytes"
	"slices"
)

// A measure is what the bounds of a range in a sorted set are given in.
type measure uint8

const (
	byOption measure = iota
	byRank
	byScore
	byMember
)

// span returns the sorted set under key, and its ranks between two bounds, which it checks first.
func (c *call) span(key []byte, by measure, low, high []byte) (z sorted, from, to int) {
	if by == byRank {
		first, last := c.integer(low), c.integer(high)
		z = c.sorted(key)
		from, to = ranksOf(first, last, z.len())
		return z, from, to
	}
	parse := c.scoreBound
	if by == byMember {
		parse = c.memberBound
	}
	start, end := parse(low, false), parse(high, true)
	z = c.sorted(key)
	from = start(z)
	return z, from, max(from, end(z))
}

// scoreBound returns how to find the rank at which a range starts, or behind its end.
func (c *call) scoreBound(arg []byte, isEnd bool) func(sorted) int {
	number, excluded := bytes.CutPrefix(arg, []byte("("))
	score, valid, _ := parseFloat(number)
	c.need(valid || len(number) == 0, Error("ERR min or max is not a float"))
	return func(z sorted) int { return z.rankOf(orderOf(score)+uint64(countOf(excluded != isEnd)), nil) }
}

// memberBound is the same. Redis defines it only where all scores are equal, and this looks among those of the lowest.
func (c *call) memberBound(arg []byte, isEnd bool) func(sorted) int {
	switch string(arg) {
	case "-":
		return func(sorted) int { return 0 }
	case "+":
		return sorted.len
	}
	c.need(len(arg) > 0 && (arg[0] == '(' || arg[0] == '['), Error("ERR min or max not valid string range item"))
	member := arg[1:]
	if excluded := arg[0] == '('; excluded != isEnd {
		member = append(slices.Clip(member), 0)
	}
	return func(z sorted) int {
		if z.len() == 0 {
			return 0
		}
		return z.rankOf(orderOf(z.read(0, 1, false)[0].score), member)
	}
}

// countingRange also removes those members if the command writes.
func countingRange(by measure) routine {
	return func(c *call, args [][]byte) Reply {
		z, from, to := c.span(args[0], by, args[1], args[2])
		if c.command.Writes {
			z.take(from, to, false)
		}
		return to - from
	}
}

type selection struct {
	by                   measure
	backward, withScores bool
	offset, count        int
}

func (c *call) parseSelection(s selection, options [][]byte) selection {
	for open := s.by == byOption; len(options) > 0; options = options[1:] {
		switch word := options[0]; {
		case is(word, "WITHSCORES") && !c.command.Writes:
			s.withScores = true
		case is(word, "LIMIT") && len(options) >= 3:
			s.offset, s.count, options = c.integer(options[1]), c.integer(options[2]), options[2:]
		case is(word, "REV") && open && !s.backward:
			s.backward = true
		case is(word, "BYSCORE") && s.by == byOption:
			s.by = byScore
		default:
			c.need(is(word, "BYLEX") && s.by == byOption, errSyntax)
			s.by = byMember
		}
	}
	s.by = max(s.by, byRank)
	c.need(s.by != byRank || s.count == -1, errSyntax+", LIMIT is only supported in combination with either BYSCORE or BYLEX")
	c.need(s.by != byMember || !s.withScores, errSyntax+", WITHSCORES not supported in combination with BYLEX")
	return s
}

// selecting is ZRANGE and its older forms. It stores its result under the first key if the command writes.
func selecting(by measure, backward bool) routine {
	return func(c *call, all [][]byte) Reply {
		args := all[countOf(c.command.Writes):]
		s, low, high := c.parseSelection(selection{by: by, backward: backward, count: -1}, args[3:]), args[1], args[2]
		if s.backward && s.by != byRank {
			low, high = high, low
		}
		z, from, to := c.span(args[0], s.by, low, high)
		if s.by != byRank {
			from, to = s.limit(from, to)
		} else if s.backward {
			from, to = z.len()-to, z.len()-from
		}
		list := z.read(from, to, s.backward)
		if c.command.Writes {
			return c.storeSorted(all[0], list)
		}
		return replyOf(list, s.withScores)
	}
}

func (s selection) limit(from, to int) (int, int) {
	if s.offset < 0 || s.offset >= to-from {
		return from, from
	}
	n := to - from - s.offset
	if s.count >= 0 {
		n = min(n, s.count)
	}
	if s.backward {
		return to - s.offset - n, to - s.offset
	}
	return from + s.offset, from + s.offset + n
}
