package collection

import (
	"encoding/binary"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/drover-kv/drover/internal/server/collection/tree"
)

var sortedCommands = []Command{
	{"zadd", writes, 3, many, addingScored(false)},
	{"zincrby", writes, 3, 3, addingScored(true)},
	{"zrem", writes, 2, many, removeScored},
	{"zpopmin", writes, 1, many, poppingScored(false)},
	{"zpopmax", writes, 1, many, poppingScored(true)},
	{"zmpop", writes, 3, many, popScoredFromFirst},
	{"zcard", reads, 1, 1, counting(sortedKind)},
	{"zscore", reads, 2, 2, lookingUp(sortedKind, false, valueOrNil)},
	{"zmscore", reads, 2, many, lookingUp(sortedKind, true, valueOrNil)},
	{"zrank", reads, 2, 2, ranking(false)},
	{"zrevrank", reads, 2, 2, ranking(true)},
	{"zrandmember", reads, 1, many, drawing(sortedKind, "WITHSCORES")},
	{"zscan", reads, 2, many, scanning(sortedKind)},

	{"zrange", reads, 3, many, selecting(byOption, false)},
	{"zrangestore", writes, 4, many, selecting(byOption, false)},
	{"zrevrange", reads, 3, many, selecting(byRank, true)},
	{"zrangebyscore", reads, 3, many, selecting(byScore, false)},
	{"zrevrangebyscore", reads, 3, many, selecting(byScore, true)},
	{"zrangebylex", reads, 3, many, selecting(byMember, false)},
	{"zrevrangebylex", reads, 3, many, selecting(byMember, true)},
	{"zcount", reads, 3, 3, countingRange(byScore)},
	{"zlexcount", reads, 3, 3, countingRange(byMember)},
	{"zremrangebyrank", writes, 3, 3, countingRange(byRank)},
	{"zremrangebyscore", writes, 3, 3, countingRange(byScore)},
	{"zremrangebylex", writes, 3, 3, countingRange(byMember)},

	{"zunion", reads, 2, many, combiningSorted(union)},
	{"zinter", reads, 2, many, combiningSorted(intersection)},
	{"zdiff", reads, 2, many, combiningSorted(difference)},
	{"zunionstore", writes, 3, many, combiningSorted(union)},
	{"zinterstore", writes, 3, many, combiningSorted(intersection)},
	{"zdiffstore", writes, 3, many, combiningSorted(difference)},
	{"zintercard", reads, 2, many, countCommonScored},
}

// A sorted set of n members has, behind their own n entries, n more in the order of its ranks:
//
//	's' score(8) member -> nothing
type sorted struct{ members }

type scored struct {
	member []byte
	score  float64
}

const scoreBytes, signBit = 8, 1 << 63

func (c *call) sorted(key []byte) sorted { return sorted{c.members(key, sortedKind)} }

// orderOf returns a number that sorts as the score does. There is only one zero.
func orderOf(score float64) uint64 {
	if score < 0 {
		return ^math.Float64bits(score)
	}
	return math.Float64bits(score) | signBit
}

func (c *call) scoreOf(stored []byte) float64 {
	c.need(len(stored) == scoreBytes, tree.ErrDamaged)
	order := binary.BigEndian.Uint64(stored)
	if order < signBit {
		return math.Float64frombits(^order)
	}
	return math.Float64frombits(order - signBit)
}

func scoreKey(order uint64, member []byte) []byte {
	return append(binary.BigEndian.AppendUint64([]byte{'s'}, order), member...)
}

// parseFloat gives an infinity for a number that is too large, and zero for one too small, and reports that as inexact.
func parseFloat(arg []byte) (n float64, valid, inRange bool) {
	text := strings.ToLower(string(arg))
	exponent := "e"
	if strings.Contains(text, "x") {
		exponent = "p"
		if !strings.Contains(text, exponent) {
			text += "p0"
		}
	}
	n, err := strconv.ParseFloat(text, 64)
	digits, _, _ := strings.Cut(text, exponent)
	valid = (err == nil || math.IsInf(n, 0)) && !math.IsNaN(n) && !strings.Contains(text, "_")
	return n, valid, err == nil && (n != 0 || strings.Trim(digits, "+-0.x") == "")
}

func (c *call) float(arg []byte, otherwise Error) float64 {
	n, valid, inRange := parseFloat(arg)
	c.need(valid && inRange, otherwise)
	return n
}

func (z sorted) score(member []byte) (score float64, found bool) {
	value, found := z.get(member)
	if !found {
		return 0, false
	}
	return z.c.scoreOf(value), true
}

func (z sorted) set(member []byte, score float64) {
	if old, found := z.score(member); found {
		z.c.need(z.t.Delete(scoreKey(orderOf(old), member)), tree.ErrDamaged)
	}
	key := scoreKey(orderOf(score), member)
	z.put(member, key[1:1+scoreBytes])
	z.t.Put(key, nil)
}

// rankOf returns how many members sort before this order and member.
func (z sorted) rankOf(order uint64, member []byte) int {
	rank, _, _ := z.t.Seek(scoreKey(order, member))
	z.c.need(z.len() <= rank && rank <= 2*z.len(), tree.ErrDamaged)
	return rank - z.len()
}

func (z sorted) read(from, to int, backward bool) (list []scored) {
	for key := range z.t.Range(z.len()+from, z.len()+to, backward) {
		z.c.need(len(key) > scoreBytes && key[0] == 's', tree.ErrDamaged)
		list = append(list, scored{key[1+scoreBytes:], z.c.scoreOf(key[1 : 1+scoreBytes])})
	}
	return list
}

// take is read, and removes those.
func (z sorted) take(from, to int, backward bool) []scored {
	list := z.read(from, to, backward)
	z.t.Remove(z.len()+from, z.len()+to)
	for _, e := range list {
		z.c.need(z.delete(e.member), tree.ErrDamaged)
	}
	return list
}

func (z sorted) pop(highest bool, count int) []scored {
	from, to := endOf(z.len(), highest, count)
	return z.take(from, to, highest)
}

func (c *call) storeSorted(key []byte, list []scored) Reply {
	z := sorted{members{c, c.Replace(key, sortedKind)}}
	for _, e := range list {
		z.set(e.member, e.score)
	}
	return len(list)
}

func itemsOf(list []scored, withScores bool) (items []Reply) {
	for _, e := range list {
		items = append(items, e.member)
		if withScores {
			items = append(items, Double(e.score))
		}
	}
	return items
}

func replyOf(list []scored, withScores bool) Reply {
	if withScores {
		return Pairs(itemsOf(list, true))
	}
	return Array(itemsOf(list, false))
}

type addOptions struct{ nx, xx, gt, lt, ch, incr bool }

func (c *call) parseAdd(args [][]byte, incr bool) (o addOptions, list []scored) {
	o.incr = incr
	for flags := []*bool{&o.nx, &o.xx, &o.gt, &o.lt, &o.ch, &o.incr}; len(args) > 0; args = args[1:] {
		i := slices.IndexFunc([]string{"NX", "XX", "GT", "LT", "CH", "INCR"}, func(word string) bool { return is(args[0], word) })
		if i < 0 {
			break
		}
		*flags[i] = true
	}
	c.need(len(args) > 0 && len(args)%2 == 0, errSyntax)
	c.need(!o.nx || !o.xx, Error("ERR XX and NX options at the same time are not compatible"))
	c.need(countOf(o.nx)+countOf(o.gt)+countOf(o.lt) <= 1, Error("ERR GT, LT, and/or NX options at the same time are not compatible"))
	c.need(!o.incr || len(args) == 2, Error("ERR INCR option supports a single increment-element pair"))
	for pair := range slices.Chunk(args, 2) {
		list = append(list, scored{pair[1], c.float(pair[0], errNoFloat)})
	}
	return o, list
}

func addingScored(incr bool) routine {
	return func(c *call, args [][]byte) Reply {
		o, list := c.parseAdd(args[1:], incr)
		z, count := c.sorted(args[0]), 0
		var newScore Reply
		for _, e := range list {
			old, found := z.score(e.member)
			if found && o.nx || !found && o.xx {
				continue
			} else if found && o.incr {
				e.score += old
				c.need(!math.IsNaN(e.score), Error("ERR resulting score is not a number (NaN)"))
			}
			if found && (o.gt && e.score <= old || o.lt && e.score >= old) {
				continue
			}
			newScore = Double(e.score)
			if !found || e.score != old {
				z.set(e.member, e.score)
				count += countOf(!found || o.ch)
			}
		}
		if o.incr {
			return newScore
		}
		return count
	}
}

func removeScored(c *call, args [][]byte) Reply {
	z, n := c.sorted(args[0]), 0
	for _, member := range args[1:] {
		if score, found := z.score(member); found {
			c.need(z.delete(member) && z.t.Delete(scoreKey(orderOf(score), member)), tree.ErrDamaged)
			n++
		}
	}
	return n
}

func poppingScored(highest bool) routine {
	return func(c *call, args [][]byte) Reply {
		c.need(len(args) <= 2, errSyntax)
		if len(args) == 1 {
			return Array(itemsOf(c.sorted(args[0]).pop(highest, 1), true))
		}
		count := c.atLeast(0, args[1], errNegative)
		return replyOf(c.sorted(args[0]).pop(highest, count), true)
	}
}

func popScoredFromFirst(c *call, args [][]byte) Reply {
	return c.popFromFirst(args, "MIN", "MAX", func(key []byte, highest bool, count int) Array {
		return inTwos(itemsOf(c.sorted(key).pop(highest, count), true))
	})
}

func ranking(backward bool) routine {
	return func(c *call, args [][]byte) Reply {
		z := c.sorted(args[0])
		score, found := z.score(args[1])
		if !found {
			return nil
		} else if backward {
			return z.len() - 1 - z.rankOf(orderOf(score), args[1])
		}
		return z.rankOf(orderOf(score), args[1])
	}
}
