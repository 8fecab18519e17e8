package workload

import (
	"errors"
	"fmt"
	"strconv"
)

// The data is a row of depots, each with the same few keys:
//
//	depot/00000042/event/00000007   a queue: inserted at the head, deleted at the tail
//	depot/00000042/ship/13          records that are overwritten
//	depot/00000042/stock/2          counters
//	depot/00000042/tally            in some depots: shared by all writers, for Porcupine
//	depot/00000042/watch            unchecked; asks whether a range answers
//	hot/0999                        the hot keys, in the last range
const (
	liveEvents = 8
	shipments  = 52
	counters   = 4

	// hotKeys is how many keys the hot range's writes go to.
	hotKeys = 1000

	// depotBytes is the mean size of a depot's keys and values.
	depotBytes = (2*liveEvents+1)*(meanValueBytes+29)/2 + shipments*(meanValueBytes+22) + counters*23
	// smallDepotBytes is the same for a depot of small records.
	smallDepotBytes = depotBytes - (2*liveEvents+1+2*shipments)*(meanValueBytes-smallValueBytes)/2
)

// A Layout says what the data is. Preload and load must agree on it.
type Layout struct {
	Seed    uint64 `json:"seed"`
	Depots  int    `json:"depots"`  // Those that take traffic.
	Ballast int    `json:"ballast"` // Further depots, which only make the hot range large.
	Ranges  int    `json:"ranges"`  // The last is the hot range.

	// Small is how many of the first depots hold small records. If there are any, they take
	// nearly all the traffic, and heat stays put.
	Small int `json:"small,omitempty"`
}

// NewLayout returns a layout of about bytes in all, of which the hot range
// holds at least hotBytes.
func NewLayout(seed uint64, ranges int, bytes, hotBytes int64) (Layout, error) {
	ballast := max(0, hotBytes-hotKeys*meanValueBytes) / depotBytes
	l := Layout{Seed: seed, Ranges: ranges, Ballast: int(ballast), Depots: int(bytes/depotBytes - ballast)}
	if ranges < 2 {
		return l, errors.New("the workload needs at least 2 ranges")
	}
	if l.Depots < ranges-1 {
		return l, fmt.Errorf("%d ranges need at least %d MB", ranges, (int64(ranges)+ballast)*depotBytes/1e6+1)
	}
	return l, nil
}

// WithSmallTable returns a layout of as many bytes, in which the first fifth of the ranges
// hold small, busy records.
func (l Layout) WithSmallTable() Layout {
	l.Depots = l.Depots * 5 * depotBytes / (4*depotBytes + smallDepotBytes)
	l.Small = l.Depots / 5
	return l
}

// HotRange returns the number of the hot range. Ranges count from 0, in key order.
func (l Layout) HotRange() int { return l.Ranges - 1 }

func (l Layout) rangeOf(depot int) int { return min(depot*l.HotRange()/l.Depots, l.HotRange()) }

func (l Layout) firstDepot(r int) int { return (r*l.Depots + l.HotRange() - 1) / l.HotRange() }

// SplitKeys returns where each range but the first starts.
func (l Layout) SplitKeys() []string {
	keys := make([]string, l.Ranges-1)
	for i := range keys {
		keys[i] = string(depotKey(l.firstDepot(i+1), ""))
	}
	return keys
}

// WatchKey returns a key of range r that anyone may write.
func (l Layout) WatchKey(r int) []byte { return depotKey(l.firstDepot(r), "watch") }

// HotKey returns the first of the hot keys.
func HotKey() []byte { return hotItem(0).key() }

// An item names a key that holds a record. Every value starts with its item.
type item struct {
	depot uint32 // Or hotDepot.
	slot  uint32 // A shipment's or hot key's number; firstEventSlot plus an event's.
}

const (
	hotDepot       = 1<<32 - 1
	firstEventSlot = shipments
)

func shipmentItem(depot, n int) item       { return item{uint32(depot), uint32(n)} }
func eventItem(depot int, seq uint32) item { return item{uint32(depot), firstEventSlot + seq} }
func hotItem(n int) item                   { return item{hotDepot, uint32(n)} }

func (it item) key() []byte { return it.appendKey(make([]byte, 0, maxTextBytes)) }

func (it item) appendKey(b []byte) []byte {
	switch {
	case it.depot == hotDepot:
		return appendDigits(append(b, "hot/"...), int(it.slot), 4)
	case it.slot < firstEventSlot:
		return appendDigits(appendDepotKey(b, int(it.depot), "ship/"), int(it.slot), 2)
	}
	return appendDigits(appendDepotKey(b, int(it.depot), "event/"), int(it.slot-firstEventSlot), 8)
}

func counterKey(depot, n int) []byte { return appendCounterKey(nil, depot, n) }

func appendCounterKey(b []byte, depot, n int) []byte {
	return appendDigits(appendDepotKey(b, depot, "stock/"), n, 1)
}

func depotKey(depot int, rest string) []byte {
	return appendDepotKey(make([]byte, 0, maxTextBytes), depot, rest)
}

func appendDepotKey(b []byte, depot int, rest string) []byte {
	b = appendDigits(append(b, "depot/"...), depot, 8)
	return append(append(b, '/'), rest...)
}

func appendDigits(b []byte, n, width int) []byte {
	b = append(b, "00000000"[:width]...)
	for i := len(b) - 1; n > 0; i, n = i-1, n/10 {
		b[i] = '0' + byte(n%10)
	}
	return b
}

// eventSeq returns the number of the event whose key this is.
func eventSeq(depot int, key []byte) (seq uint32, ok bool) {
	n, err := strconv.ParseUint(string(key[max(0, len(key)-8):]), 10, 32)
	return uint32(n), err == nil && string(key) == string(eventItem(depot, uint32(n)).key())
}
