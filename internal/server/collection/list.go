package collection

import (
	"bytes"
	"iter"
	"slices"

	"github.com/drover-kv/drover/internal/server/collection/tree"
)

// A list is a tree without keys.

const left, right = false, true

var listCommands = []Command{
	{"lpush", writes, 2, many, pushing(left, true)},
	{"rpush", writes, 2, many, pushing(right, true)},
	{"lpushx", writes, 2, many, pushing(left, false)},
	{"rpushx", writes, 2, many, pushing(right, false)},
	{"lpop", writes, 1, 2, popping(left)},
	{"rpop", writes, 1, 2, popping(right)},
	{"lmpop", writes, 3, many, popElementsFromFirst},
	{"lmove", writes, 4, 4, func(c *call, args [][]byte) Reply {
		return c.move(args, c.either(args[2], "LEFT", "RIGHT"), c.either(args[3], "LEFT", "RIGHT"))
	}},
	{"rpoplpush", writes, 2, 2, func(c *call, args [][]byte) Reply { return c.move(args, right, left) }},
	{"lset", writes, 3, 3, setElement},
	{"linsert", writes, 4, 4, insertElement},
	{"lrem", writes, 3, 3, removeElements},
	{"ltrim", writes, 3, 3, trimList},
	{"llen", reads, 1, 1, func(c *call, args [][]byte) Reply { return c.list(args[0]).Len() }},
	{"lindex", reads, 2, 2, getElement},
	{"lrange", reads, 3, 3, getElements},
	{"lpos", reads, 2, many, findElements},
}

func (c *call) list(key []byte) *tree.Tree { return c.open(key, listKind) }

// endOf returns the first or the last count of n ranks, or all if they are fewer.
func endOf(n int, last bool, count int) (from, to int) {
	if last {
		return max(n-count, 0), n
	}
	return 0, min(n, count)
}

func push(l *tree.Tree, atRight bool, element []byte) { l.Insert(countOf(atRight)*l.Len(), element) }

func pop(l *tree.Tree, atRight bool, count int) Array {
	from, to := endOf(l.Len(), atRight, count)
	popped := elements(l, from, to, atRight)
	l.Remove(from, to)
	return popped
}

func elements(l *tree.Tree, from, to int, backward bool) (items Array) {
	for _, element := range l.Range(from, to, backward) {
		items = append(items, element)
	}
	return items
}

// places yields the ranks at which element is found, among the first or the last count.
func places(l *tree.Tree, element []byte, backward bool, count int) iter.Seq[int] {
	return func(yield func(int) bool) {
		from, to := endOf(l.Len(), backward, count)
		rank, step := from, 1
		if backward {
			rank, step = to-1, -1
		}
		for _, other := range l.Range(from, to, backward) {
			if bytes.Equal(other, element) && !yield(rank) {
				return
			}
			rank += step
		}
	}
}

// some returns up to count of those, behind the first skip.
func some(ranks iter.Seq[int], skip, count int) (list []int) {
	for rank := range ranks {
		if skip > 0 {
			skip--
			continue
		}
		list = append(list, rank)
		if len(list) == count {
			break
		}
	}
	return list
}

func pushing(atRight, creates bool) routine {
	return func(c *call, args [][]byte) Reply {
		l := c.list(args[0])
		if creates || l.Len() > 0 {
			for _, element := range args[1:] {
				push(l, atRight, element)
			}
		}
		return l.Len()
	}
}

func popping(atRight bool) routine {
	return func(c *call, args [][]byte) Reply {
		if len(args) == 1 {
			return firstOrNil(pop(c.list(args[0]), atRight, 1))
		}
		count := c.atLeast(0, args[1], errNegative)
		if l := c.list(args[0]); l.Len() > 0 {
			return pop(l, atRight, count)
		}
		return NilArray{}
	}
}

func popElementsFromFirst(c *call, args [][]byte) Reply {
	return c.popFromFirst(args, "LEFT", "RIGHT", func(key []byte, atRight bool, count int) Array { return pop(c.list(key), atRight, count) })
}

func (c *call) move(keys [][]byte, fromRight, toRight bool) Reply {
	element := firstOrNil(pop(c.list(keys[0]), fromRight, 1))
	if element != nil {
		push(c.list(keys[1]), toRight, element.([]byte))
	}
	return element
}

func (c *call) index(l *tree.Tree, arg []byte) (rank int, exists bool) {
	rank = c.integer(arg)
	if rank < 0 {
		rank += l.Len()
	}
	return rank, 0 <= rank && rank < l.Len()
}

func getElement(c *call, args [][]byte) Reply {
	if l := c.list(args[0]); l.Len() > 0 {
		if rank, exists := c.index(l, args[1]); exists {
			_, element := l.At(rank)
			return element
		}
	}
	return nil
}

func setElement(c *call, args [][]byte) Reply {
	l := c.list(args[0])
	c.need(l.Len() > 0, Error("ERR no such key"))
	rank, exists := c.index(l, args[1])
	c.need(exists, Error("ERR index out of range"))
	l.Set(rank, args[2])
	return OK{}
}

func getElements(c *call, args [][]byte) Reply {
	first, last, l := c.integer(args[1]), c.integer(args[2]), c.list(args[0])
	from, to := ranksOf(first, last, l.Len())
	return elements(l, from, to, false)
}

func trimList(c *call, args [][]byte) Reply {
	first, last, l := c.integer(args[1]), c.integer(args[2]), c.list(args[0])
	from, to := ranksOf(first, last, l.Len())
	l.Remove(to, l.Len())
	l.Remove(0, from)
	return OK{}
}

func insertElement(c *call, args [][]byte) Reply {
	after, l := c.either(args[1], "BEFORE", "AFTER"), c.list(args[0])
	if l.Len() == 0 {
		return 0
	}
	pivot := some(places(l, args[2], false, many), 0, 1)
	if len(pivot) == 0 {
		return -1
	}
	l.Insert(pivot[0]+countOf(after), args[3])
	return l.Len()
}

func removeElements(c *call, args [][]byte) Reply {
	count, l := c.integer(args[1]), c.list(args[0])
	ranks := some(places(l, args[2], count < 0, many), 0, max(count, -count))
	slices.Sort(ranks)
	for _, rank := range slices.Backward(ranks) {
		l.Remove(rank, rank+1)
	}
	return len(ranks)
}

func findElements(c *call, args [][]byte) Reply {
	nth, count, inArray, among := 1, 1, false, 0
	for options := args[2:]; len(options) > 0; options = options[2:] {
		c.need(len(options) >= 2, errSyntax)
		switch {
		case is(options[0], "RANK"):
			nth = c.negatable(options[1])
			c.need(nth != 0, Error("ERR RANK can't be zero: use 1 to start from the first match, 2 from the second ... or use negative to start from the end of the list"))
		case c.either(options[0], "MAXLEN", "COUNT"):
			count, inArray = c.atLeast(0, options[1], "ERR COUNT can't be negative"), true
		default:
			among = c.atLeast(0, options[1], "ERR MAXLEN can't be negative")
		}
	}
	if among == 0 {
		among = many
	}
	var ranks Array
	for _, rank := range some(places(c.list(args[0]), args[1], nth < 0, among), max(nth, -nth)-1, count) {
		ranks = append(ranks, rank)
	}
	if inArray {
		return ranks
	}
	return firstOrNil(ranks)
}
