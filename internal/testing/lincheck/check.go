package lincheck

import (
	"cmp"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/drover-kv/drover/internal/base/wire"
)

// A Result is the verdict on a history.
type Result struct {
	Keys      int
	Ops       int       // Those that say something about a key; a scan counts once for each.
	Unknown   int       // How many of those were writes of unknown outcome, or times to live.
	Findings  []Finding // The undecided last, and otherwise in key order. Empty if the history passes.
	Undecided int       // How many of the findings.
}

// Err returns nil if the history was shown to be linearizable.
func (r Result) Err() error {
	if len(r.Findings) == 0 {
		return nil
	}
	return fmt.Errorf("%d findings on %d keys; the first: %v", len(r.Findings), r.Keys, &r.Findings[0])
}

// Check decides whether ops, in any order, are linearizable key by key, giving
// each key up to timeout. A scan counts as a read of every key that it passed,
// whether it returned that key or not.
func Check(ops []Op, timeout time.Duration) Result {
	byKey, malformed := partition(ops)
	keys := slices.Sorted(maps.Keys(byKey))
	result := Result{Keys: len(keys), Findings: malformed}
	findings := make([]*Finding, len(keys))
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i, key := range keys {
		result.Ops += len(byKey[key])
		for _, op := range byKey[key] {
			if op.Outcome == Unknown {
				result.Unknown++
			}
		}
		group.Go(func() error {
			findings[i] = checkKey(key, byKey[key], timeout)
			return nil
		})
	}
	_ = group.Wait() // No member returns an error.
	var undecided []Finding
	for _, f := range findings {
		if f != nil && f.Undecided {
			undecided = append(undecided, *f)
		} else if f != nil {
			result.Findings = append(result.Findings, *f)
		}
	}
	slices.SortStableFunc(result.Findings, func(a, b Finding) int { return cmp.Compare(a.Key, b.Key) })
	result.Findings = append(result.Findings, undecided...)
	result.Undecided = len(undecided)
	return result
}

// partition sorts ops by key, leaving out those that neither saw nor changed
// anything.
func partition(ops []Op) (byKey map[string][]*Op, malformed []Finding) {
	byKey = map[string][]*Op{}
	var scans []*Op
	for i := range ops {
		op := &ops[i]
		switch {
		case op.Outcome == NotApplied, op.Outcome == Unknown && !op.Kind.Writes():
		case op.Outcome == Answered && op.Return < op.Call:
			malformed = append(malformed, Finding{Key: op.Key, Reason: op.String() + " returned before its call"})
		case op.Kind != wire.Scan:
			byKey[op.Key] = append(byKey[op.Key], op)
			if op.TTL > 0 {
				byKey[op.Key] = append(byKey[op.Key], expiryOf(op))
			}
		case scanFault(op) != "":
			malformed = append(malformed, Finding{Key: op.Key, Reason: op.String() + ": " + scanFault(op)})
		default:
			scans = append(scans, op)
			for _, p := range op.Pairs {
				byKey[p.Key] = slices.Grow(byKey[p.Key], 1) // Even a key that nobody wrote is checked.
			}
		}
	}
	keys := slices.Sorted(maps.Keys(byKey))
	for _, scan := range scans {
		first, _ := slices.BinarySearch(keys, scan.Key)
		end, pairs := scanEnd(scan), scan.Pairs
		for _, key := range keys[first:] {
			if end != "" && key >= end {
				break
			}
			get := &Op{Client: scan.Client, Call: scan.Call, Return: scan.Return, Kind: wire.Get, Key: key, Outcome: Answered, Code: wire.No}
			if len(pairs) > 0 && pairs[0].Key == key {
				get.Code, get.Got, pairs = wire.OK, pairs[0].Value, pairs[1:]
			}
			byKey[key] = append(byKey[key], get)
		}
	}
	return byKey, malformed
}

// expiryOf returns the expiry of the value that put wrote, as a write of unknown outcome.
func expiryOf(put *Op) *Op {
	at := put.Call + put.TTL
	return &Op{Client: put.Client, Call: at, Return: at, Kind: wire.CompareAndDelete, Key: put.Key, Expected: put.Value}
}

// Reads reports whether op, which is an answered get or scan, says what key holds.
func (op *Op) Reads(key string) bool {
	if op.Kind != wire.Scan {
		return op.Key == key
	}
	end := scanEnd(op)
	return op.Key <= key && (end == "" || key < end)
}

// scanEnd returns the key before which an answered scan saw everything.
func scanEnd(scan *Op) string {
	switch n := len(scan.Pairs); {
	case n > 0 && n == int(scan.Limit):
		return scan.Pairs[n-1].Key + "\x00"
	case scan.Resume != "":
		return scan.Resume
	}
	return scan.End
}

// scanFault says what is wrong with the shape of a scan's answer, if anything.
func scanFault(scan *Op) string {
	if scan.Code != wire.OK {
		return "a scan has no condition that could fail"
	}
	if scan.Limit > 0 && len(scan.Pairs) > int(scan.Limit) {
		return "more pairs than the limit"
	}
	for i, p := range scan.Pairs {
		switch {
		case i > 0 && p.Key <= scan.Pairs[i-1].Key:
			return fmt.Sprintf("%q is out of order", p.Key)
		case p.Key < scan.Key, scan.End != "" && p.Key >= scan.End, scan.Resume != "" && p.Key >= scan.Resume:
			return fmt.Sprintf("%q is out of bounds", p.Key)
		}
	}
	return ""
}
