package collection

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"strconv"
	"strings"

	"github.com/drover-kv/drover/internal/base/codec"
	"github.com/drover-kv/drover/internal/server/collection/tree"
)

var streamCommands = []Command{
	{"xadd", writes, 4, many, addToStream},
	{"xtrim", writes, 3, many, trimStream},
	{"xdel", writes, 2, many, deleteFromStream},
	{"xlen", reads, 1, 1, func(c *call, args [][]byte) Reply { return c.stream(args[0]).Len() }},
	{"xrange", reads, 3, many, readingStream(false)},
	{"xrevrange", reads, 3, many, readingStream(true)},
	{"xinfo", reads, 2, 2, describeStream},
	{"xread", reads, 3, many, readStreams},
}

// A stream has an entry
//
//	milliseconds(8) sequence(8) -> field value...
//
// for each of its own. Its note is the last ID that it has had, and so it outlasts them.
type stream struct {
	*tree.Tree
	c *call
}

// maxEntryWords is more than a command can have. Only an entry that a client of 0.5.0 has forged has more.
const maxEntryWords = 1 << 15

type entryID struct{ ms, seq uint64 }

var highestID = entryID{math.MaxUint64, math.MaxUint64}

const errEntryID = Error("ERR Invalid stream ID specified as stream command argument")

func (c *call) stream(key []byte) stream { return stream{c.open(key, streamKind), c} }

func (id entryID) key() []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(make([]byte, 0, 16), id.ms), id.seq)
}

func (id entryID) text() []byte { return fmt.Appendf(nil, "%d-%d", id.ms, id.seq) }

func (s stream) idOf(key []byte) entryID {
	s.c.need(len(key) == 16, tree.ErrDamaged)
	return idFrom(key)
}

func idFrom(key []byte) entryID {
	return entryID{binary.BigEndian.Uint64(key), binary.BigEndian.Uint64(key[8:])}
}

func (s stream) exists() bool { return len(s.Note()) > 0 }

// rankOf returns the rank of the first entry with this ID or a later one, or only with a later one.
func (s stream) rankOf(id entryID, behind bool) int {
	rank, _, found := s.Seek(id.key())
	return rank + countOf(found && behind)
}

// read returns up to count entries of those ranks.
func (s stream) read(from, to int, backward bool, count int) (items Array) {
	first, last := endOf(max(to-from, 0), backward, count)
	for key, value := range s.Range(from+first, from+last, backward) {
		var fields Array
		r := codec.NewReader(value)
		for r.More() && len(fields) < maxEntryWords {
			fields = append(fields, r.Bytes())
		}
		s.c.need(r.Close() == nil, tree.ErrDamaged)
		s.c.Check(s.c.Store.Reserve(len(fields) * itemBytes))
		items = append(items, Array{s.idOf(key).text(), fields})
	}
	return items
}

// describeStream has only the fields of XINFO STREAM that a stream keeps. A copy needs the last ID, which nothing else shows.
func describeStream(c *call, args [][]byte) Reply {
	c.need(is(args[0], "STREAM"), Error("ERR unknown subcommand: XINFO takes only STREAM"))
	s := c.stream(args[1])
	c.need(s.exists(), Error("ERR no such key"))
	var first, last Reply
	if n := s.Len(); n > 0 {
		first, last = s.read(0, n, false, 1)[0], s.read(0, n, true, 1)[0]
	}
	return Map{
		[]byte("length"), s.Len(), []byte("last-generated-id"), s.idOf(s.Note()).text(), []byte("groups"), 0,
		[]byte("first-entry"), first, []byte("last-entry"), last,
	}
}

// entryID takes one without a sequence number to have this one.
func (c *call) entryID(arg []byte, seq uint64) entryID {
	const longest = 127
	c.need(len(arg) <= longest, errEntryID)
	number := func(text string) uint64 {
		n, err := strconv.ParseUint(strings.TrimPrefix(text, "+"), 10, 64)
		c.need(err == nil, errEntryID)
		return n
	}
	before, after, hasSeq := strings.Cut(string(arg), "-")
	if hasSeq {
		seq = number(after)
	}
	return entryID{number(before), seq}
}

// idBound reads an end of XRANGE.
func (c *call) idBound(arg []byte, isEnd bool) (id entryID, excluded bool) {
	switch string(arg) {
	case "-":
		return entryID{}, false
	case "+":
		return highestID, false
	}
	arg, excluded = bytes.CutPrefix(arg, []byte("("))
	if isEnd {
		id = c.entryID(arg, math.MaxUint64)
		c.need(!excluded || id != entryID{}, Error("ERR invalid end ID for the interval"))
	} else {
		id = c.entryID(arg, 0)
		c.need(!excluded || id != highestID, Error("ERR invalid start ID for the interval"))
	}
	return id, excluded
}

// A trimming says what XADD or XTRIM removes. With ~ Redis removes less than it could, in whole nodes of its own, and this does not.
type trimming struct {
	excess      func(stream) int // Nil if nothing is to go.
	approximate bool
	limit       int // Zero for none, and -1 if none was given.
	onlyIfThere bool
}

// parseTrimming returns what lies behind the options of XADD.
func (c *call) parseTrimming(options [][]byte, isAdd bool) (t trimming, rest [][]byte) {
	for t.limit = -1; len(options) > 0; options = options[1:] {
		word, more := options[0], len(options) > 1
		switch {
		case more && (is(word, "MAXLEN") || is(word, "MINID")):
			c.need(t.excess == nil, errSyntax+", MAXLEN and MINID options at the same time are not compatible")
			if len(options) > 2 && (is(options[1], "~") || is(options[1], "=")) {
				t.approximate, options = is(options[1], "~"), options[1:]
			}
			t.excess, options = c.threshold(is(word, "MINID"), options[1]), options[1:]
		case more && is(word, "LIMIT"):
			t.limit, options = c.integer(options[1]), options[1:]
			c.need(t.limit >= 0, Error("ERR The LIMIT argument must be >= 0."))
		case isAdd && is(word, "NOMKSTREAM"):
			t.onlyIfThere = true
		default:
			c.need(isAdd, errSyntax)
			return t, options
		}
	}
	return t, nil
}

func (c *call) threshold(isID bool, arg []byte) func(stream) int {
	if isID {
		id := c.entryID(arg, 0)
		return func(s stream) int { return s.rankOf(id, false) }
	}
	n := c.integer(arg)
	c.need(n >= 0, Error("ERR The MAXLEN argument must be >= 0."))
	return func(s stream) int { return max(s.Len()-n, 0) }
}

func (t trimming) check(c *call, isAdd bool) {
	c.need(t.limit <= 0 || t.excess != nil, errSyntax+", LIMIT cannot be used without specifying a trimming strategy")
	c.need(isAdd || t.excess != nil, errSyntax+", XTRIM must be called with a trimming strategy")
	c.need(t.limit < 0 || t.approximate, errSyntax+", LIMIT cannot be used without the special ~ option")
}

func (s stream) trim(t trimming) (removed int) {
	const usualLimit = 10_000
	if t.excess != nil {
		removed = t.excess(s)
	}
	if t.limit > 0 {
		removed = min(removed, t.limit)
	} else if t.limit < 0 && t.approximate {
		removed = min(removed, usualLimit)
	}
	s.Remove(0, removed)
	return removed
}

func trimStream(c *call, args [][]byte) Reply {
	t, _ := c.parseTrimming(args[1:], false)
	t.check(c, false)
	return c.stream(args[0]).trim(t)
}

func addToStream(c *call, args [][]byte) Reply {
	t, rest := c.parseTrimming(args[1:], true)
	id, chooseTime, chooseSeq := entryID{ms: uint64(max(c.Now.UnixMilli(), 0))}, len(rest) == 0 || is(rest[0], "*"), true
	if !chooseTime {
		given, open := bytes.CutSuffix(rest[0], []byte("-*"))
		c.need(!open || !bytes.Contains(given, []byte("-")), errEntryID)
		id, chooseSeq = c.entryID(given, 0), open
	}
	t.check(c, true)
	c.need(len(rest) >= 3 && len(rest)%2 == 1, c.command.wrongCount())
	c.need(chooseSeq || id != entryID{}, Error("ERR The ID specified in XADD must be greater than 0-0"))
	s, last := c.stream(args[0]), entryID{}
	if s.exists() {
		last = s.idOf(s.Note())
	} else if t.onlyIfThere {
		return nil
	}
	c.need(last != highestID, Error("ERR The stream has exhausted the last possible ID, unable to add more items"))
	if chooseTime && id.ms <= last.ms && last.seq == math.MaxUint64 {
		id.ms = last.ms + 1
	} else if chooseTime && id.ms < last.ms || chooseSeq && id.ms == last.ms {
		id = entryID{last.ms, last.seq + 1}
	}
	key := id.key()
	c.need(bytes.Compare(key, last.key()) > 0, Error("ERR The ID specified in XADD is equal or smaller than the target stream top item"))
	var fields []byte
	for _, field := range rest[1:] {
		fields = codec.AppendBytes(fields, field)
	}
	s.Put(key, fields)
	s.SetNote(key)
	s.trim(t)
	return id.text()
}

func deleteFromStream(c *call, args [][]byte) Reply {
	s, n := c.stream(args[0]), 0
	if s.exists() {
		for _, arg := range args[1:] {
			n += countOf(s.Delete(c.entryID(arg, 0).key()))
		}
	}
	return n
}

func readingStream(backward bool) routine {
	return func(c *call, args [][]byte) Reply {
		start, withoutStart := c.idBound(args[1+countOf(backward)], false)
		end, withoutEnd := c.idBound(args[2-countOf(backward)], true)
		count := many
		for options := args[3:]; len(options) > 0; options = options[2:] {
			c.need(len(options) >= 2 && is(options[0], "COUNT"), errSyntax)
			count = max(c.integer(options[1]), 0)
		}
		s := c.stream(args[0])
		if count == 0 && s.exists() {
			return NilArray{}
		}
		return s.read(s.rankOf(start, withoutStart), s.rankOf(end, !withoutEnd), backward, count)
	}
}

// streamsOf returns the keys and the IDs of an XREAD, and none if it is malformed.
func streamsOf(args [][]byte) (keys, ids [][]byte) {
	for len(args) >= 2 && !is(args[0], "STREAMS") {
		args = args[2:]
	}
	if len(args)%2 == 0 {
		return nil, nil
	}
	return args[1 : 1+len(args)/2], args[1+len(args)/2:]
}

func readStreams(c *call, args [][]byte) Reply {
	count := 0
	for ; len(args) < 2 || !is(args[0], "STREAMS"); args = args[2:] {
		c.need(len(args) >= 2, errSyntax)
		if c.either(args[0], "COUNT", "BLOCK") {
			_, err := parseMillis(args[1])
			c.Check(err)
		} else {
			count = c.integer(args[1])
		}
	}
	if count <= 0 {
		count = many
	}
	c.need(len(args)%2 == 1, Error("ERR Unbalanced XREAD list of streams: for each stream key an ID or '$' must be specified."))
	keys, ids := streamsOf(args)
	var found Sections
	asked := map[string]bool{}
	for i, key := range keys {
		s := c.stream(key)
		if is(ids[i], "$") {
			continue
		}
		if items := s.read(s.rankOf(c.entryID(ids[i], 0), true), s.Len(), false, count); len(items) > 0 {
			if asked[string(key)] { // Its entries are read once, but sent again.
				c.Spend(len(AppendReply(nil, items, false)))
			}
			found, asked[string(key)] = append(found, key, items), true
		}
	}
	if len(found) == 0 {
		return NilArray{}
	}
	return found
}
