package collection

import (
	"bytes"
	"cmp"
	"math"
	"slices"

	"github.com/drover-kv/drover/internal/server/collection/tree"
)

// Sets and sorted sets are combined alike. A member of a set has the score 1.

type operation uint8

const (
	union operation = iota
	intersection
	difference
)

type operand struct {
	members
	weight float64
}

func (c *call) operands(keys [][]byte, kinds ...tree.Kind) (list []operand) {
	for _, key := range keys {
		list = append(list, operand{c.members(key, kinds...), 1})
	}
	return list
}

func (o operand) score(value []byte) float64 {
	if o.t.Kind() == setKind {
		return o.weight
	}
	return float64(o.c.scoreOf(value) * o.weight) // The conversion keeps it from being fused with a sum.
}

func zeroIfNaN(n float64) float64 {
	if math.IsNaN(n) {
		return 0
	}
	return n
}

var aggregates = map[string]func(total, score float64) float64{
	"sum": func(total, score float64) float64 { return zeroIfNaN(total + score) },
	"min": func(total, score float64) float64 { return []float64{total, score}[countOf(score < total)] },
	"max": func(total, score float64) float64 { return []float64{total, score}[countOf(score > total)] },
}

// combine returns the members in no order, and no more of an intersection than limit. Without aggregate, each keeps its first score.
// An intersection goes through only its smallest operand, and a difference through its first.
func (c *call) combine(op operation, operands []operand, aggregate func(total, score float64) float64, limit int) (result []scored) {
	if aggregate == nil {
		aggregate = func(total, _ float64) float64 { return total }
	}
	if op != difference { // The order of a sum shows in its last bits, and this is Redis's.
		slices.SortStableFunc(operands, func(a, b operand) int { return a.len() - b.len() })
	}
	if op == union {
		return c.unite(operands, aggregate)
	}
candidates:
	for member, value := range operands[0].all() {
		total := zeroIfNaN(operands[0].score(value))
		for _, other := range operands[1:] {
			c.Count(1 + len(member)/64)
			value, found := other.get(member)
			if found != (op == intersection) {
				continue candidates
			} else if found {
				total = aggregate(total, other.score(value))
			}
		}
		result = append(result, scored{member, total})
		if len(result) == limit {
			break
		}
	}
	return result
}

func (c *call) unite(operands []operand, aggregate func(total, score float64) float64) (result []scored) {
	places := map[string]int{}
	for _, o := range operands {
		for member, value := range o.all() {
			c.Count(1 + len(member)/64)
			score := zeroIfNaN(o.score(value))
			if i, seen := places[string(member)]; seen {
				result[i].score = aggregate(result[i].score, score)
			} else {
				places[string(member)], result = len(result), append(result, scored{member, score})
			}
		}
	}
	return result
}

func sortByScore(list []scored) []scored {
	slices.SortFunc(list, func(a, b scored) int { return cmp.Or(cmp.Compare(a.score, b.score), bytes.Compare(a.member, b.member)) })
	return list
}

// limitOfCount reads the options of SINTERCARD and ZINTERCARD. Zero is no limit.
func (c *call) limitOfCount(options [][]byte) (limit int) {
	for ; len(options) > 0; options = options[2:] {
		c.need(len(options) >= 2 && is(options[0], "LIMIT"), errSyntax)
		limit = c.atLeast(0, options[1], "ERR LIMIT can't be negative")
	}
	return limit
}

// countedOperands reads a number and so many keys.
func (c *call) countedOperands(args [][]byte) (operands []operand, options [][]byte) {
	n := c.integer(args[0])
	c.need(n > 0, Error("ERR at least 1 input key is needed for '"+c.command.Name+"' command"))
	c.need(n < len(args), errSyntax)
	return c.operands(args[1:n+1], sortedKind, setKind), args[n+1:]
}

func countCommonScored(c *call, args [][]byte) Reply {
	operands, options := c.countedOperands(args)
	return len(c.combine(intersection, operands, nil, c.limitOfCount(options)))
}

// combiningSorted stores its result under the first key if the command writes.
func combiningSorted(op operation) routine {
	return func(c *call, args [][]byte) Reply {
		operands, options := c.countedOperands(args[countOf(c.command.Writes):])
		aggregate, withScores := aggregates["sum"], false
		for ; len(options) > 0; options = options[1:] {
			switch {
			case is(options[0], "WEIGHTS") && op != difference && len(options) > len(operands):
				for i := range operands {
					operands[i].weight, options = c.float(options[1], "ERR weight value is not a float"), options[1:]
				}
			case is(options[0], "AGGREGATE") && op != difference && len(options) > 1:
				aggregate, options = aggregates[string(bytes.ToLower(options[1]))], options[1:]
				c.need(aggregate != nil, errSyntax)
			default:
				c.need(is(options[0], "WITHSCORES") && !c.command.Writes, errSyntax)
				withScores = true
			}
		}
		result := sortByScore(c.combine(op, operands, aggregate, many))
		if c.command.Writes {
			return c.storeSorted(args[0], result)
		}
		return replyOf(result, withScores)
	}
}
