package collection

import (
	"bytes"
	"encoding/binary"
	"iter"
	"math"
	"slices"
	"strconv"

	"github.com/cespare/xxhash/v2"

	"github.com/drover-kv/drover/internal/server/collection/tree"
)

// members is what hashes, sets and sorted sets share. Each member has an entry
//
//	'm' hash(4) member -> a field's value, nothing, or a score
//
// and those come first in the tree. They lie in the order of their hashes, so that a scan's cursor
// can be a hash, which nobody has to remember.
type members struct {
	c *call
	t *tree.Tree
}

const (
	memberPrefixBytes = 1 + 4
	maxMemberBytes    = 256 << 10

	// itemBytes is about the memory that one more item of a reply takes.
	itemBytes = 48
)

func (c *call) members(key []byte, kinds ...tree.Kind) members {
	return members{c, c.open(key, kinds...)}
}

func hashKey(hash uint32) []byte { return binary.BigEndian.AppendUint32([]byte{'m'}, hash) }

func memberKey(member []byte) []byte { return append(hashKey(uint32(xxhash.Sum64(member))), member...) }

func (m members) len() int {
	if m.t.Kind() == sortedKind {
		return m.t.Len() / 2
	}
	return m.t.Len()
}

func (m members) get(member []byte) (value []byte, found bool) {
	_, value, found = m.t.Seek(memberKey(member))
	return value, found
}

func (m members) has(member []byte) bool {
	_, found := m.get(member)
	return found
}

func (m members) put(member, value []byte) (added bool) {
	m.c.need(len(member) <= maxMemberBytes, tree.ErrLong)
	return m.t.Put(memberKey(member), value)
}

func (m members) delete(member []byte) bool { return m.t.Delete(memberKey(member)) }

func (m members) cut(key []byte) (hash uint32, member []byte) {
	m.c.need(len(key) >= memberPrefixBytes && key[0] == 'm', tree.ErrDamaged)
	return binary.BigEndian.Uint32(key[1:]), key[memberPrefixBytes:]
}

func (m members) all() iter.Seq2[[]byte, []byte] {
	return func(yield func(member, value []byte) bool) {
		for key, value := range m.t.Range(0, m.len(), false) {
			if _, member := m.cut(key); !yield(member, value) {
				return
			}
		}
	}
}

// sorted is all in the order of the members, which is easier on the eye.
func (m members) sorted() (list [][2][]byte) {
	for member, value := range m.all() {
		list = append(list, [2][]byte{member, value})
	}
	slices.SortFunc(list, func(a, b [2][]byte) int { return bytes.Compare(a[0], b[0]) })
	return list
}

func (m members) shown(value []byte) Reply {
	if m.t.Kind() == sortedKind {
		return Double(m.c.scoreOf(value))
	}
	return value
}

// draw returns up to count different members, or exactly -count that may repeat.
func (m members) draw(count int, withValues bool) (items []Reply) {
	n, repeats := m.len(), count < 0
	if repeats && n > 0 {
		count = -count
	} else {
		count = min(count, n)
	}
	moved := map[int]int{} // A shuffle of the ranks, of which only the changes are kept, and as the distances.
	for i := range count {
		rank := m.c.Rand.IntN(n - i*countOf(!repeats))
		if !repeats {
			last := n - 1 - i
			rank, moved[rank] = rank+moved[rank], last+moved[last]-rank
		}
		key, value := m.t.At(rank)
		_, member := m.cut(key)
		items = append(items, member)
		if withValues {
			items = append(items, m.shown(value))
		}
		m.c.Spend(itemBytes + countOf(repeats)*(len(member)+countOf(withValues)*len(value)))
	}
	return items
}

// drawing is HRANDFIELD, SRANDMEMBER and ZRANDMEMBER.
func drawing(kind tree.Kind, option string) routine {
	return func(c *call, args [][]byte) Reply {
		if len(args) == 1 {
			return firstOrNil(c.members(args[0], kind).draw(1, false))
		}
		c.need(len(args) == 2 || option != "", errSyntax)
		count := c.negatable(args[1])
		if len(args) == 2 {
			return Array(c.members(args[0], kind).draw(count, false))
		}
		c.need(len(args) == 3 && is(args[2], option), errSyntax)
		c.need(max(count, -count) <= math.MaxInt/2, Error("ERR value is out of range"))
		return Pairs(c.members(args[0], kind).draw(count, true))
	}
}

// scanning is HSCAN, SSCAN and ZSCAN. As in Redis, a small collection comes in one reply whatever the count.
func scanning(kind tree.Kind) routine {
	const small, mostBytes = 128, 1 << 20
	return func(c *call, args [][]byte) Reply {
		cursor, err := strconv.ParseUint(string(args[1]), 10, 64)
		c.need(err == nil, Error("ERR invalid cursor"))
		m, items := c.members(args[0], kind), Array{}
		if m.len() == 0 {
			return Array{[]byte("0"), items}
		}
		count, glob := c.scanOptions(args[2:])
		if m.len() <= small {
			count = small
		}
		from, _, _ := m.t.Seek(hashKey(uint32(cursor)))
		var last, next uint32
		bytesLeft := mostBytes
		for key, value := range m.t.Range(min(from, m.len()), m.len(), false) {
			hash, member := m.cut(key)
			if (count <= 0 || bytesLeft <= 0) && hash > last {
				next = hash
				break
			}
			last, count, bytesLeft = hash, count-1, bytesLeft-len(key)-len(value)
			if !c.matches(glob, member) {
				continue
			}
			items = append(items, member)
			if kind == sortedKind {
				items = append(items, Double(c.scoreOf(value)).text())
			} else if kind == hashKind {
				items = append(items, value)
			}
		}
		return Array{strconv.AppendUint(nil, uint64(next), 10), items}
	}
}

func (c *call) scanOptions(options [][]byte) (count int, glob []byte) {
	for count, glob = 10, []byte("*"); len(options) > 0; options = options[2:] {
		c.need(len(options) >= 2, errSyntax)
		if c.either(options[0], "COUNT", "MATCH") {
			glob = options[1]
		} else {
			count = c.integer(options[1])
			c.need(count > 0, errSyntax)
		}
	}
	return count, glob
}

func (c *call) matches(glob, text []byte) bool {
	if string(glob) == "*" {
		return true
	}
	fits, err := c.Matches(glob, text)
	c.Check(err)
	return fits
}

func counting(kind tree.Kind) routine {
	return func(c *call, args [][]byte) Reply { return c.members(args[0], kind).len() }
}

// deleting is HDEL and SREM.
func deleting(kind tree.Kind) routine {
	return func(c *call, args [][]byte) Reply {
		m, n := c.members(args[0], kind), 0
		for _, member := range args[1:] {
			n += countOf(m.delete(member))
		}
		return n
	}
}

// lookingUp answers for each member that is named, in an array or for just one.
func lookingUp(kind tree.Kind, inArray bool, answer func(m members, value []byte, found bool) Reply) routine {
	return func(c *call, args [][]byte) Reply {
		m, items, asked := c.members(args[0], kind), Array{}, map[string]bool{}
		for _, member := range args[1:] {
			value, found := m.get(member)
			if asked[string(member)] { // Its value is read once, but sent again.
				c.Spend(len(value))
			}
			items, asked[string(member)] = append(items, answer(m, value, found)), true
		}
		if inArray {
			return items
		}
		return items[0]
	}
}

func presence(_ members, _ []byte, found bool) Reply { return found }

func valueOrNil(m members, value []byte, found bool) Reply {
	if !found {
		return nil
	}
	return m.shown(value)
}
