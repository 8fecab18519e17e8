package intent

import (
	"bytes"
	"slices"
	"sync/atomic"
	"time"

	"github.com/drover-kv/drover/internal/base/codec"
	"github.com/drover-kv/drover/internal/base/wire"
)

// A Claim asks a leader to keep others from changing some keys, for the transactions that have this Turn.
// The answer is OK, or No if the sender must ask again. Its Number is for Turns.Hear.
//
// A wire.EndTurn has a Claim without keys as its Value.
type Claim struct {
	Turn wire.Turn
	Keys []Use
}

// A turn keeps its keys in a range for ClaimFor after it was last granted any. A sender that needs longer asks again.
const (
	ClaimFor   = time.Second
	RenewEvery = ClaimFor / 3
)

// A Use is a key that a transaction needs. Those that do not change it can share it.
type Use struct {
	Key     []byte
	Changes bool
}

// UsesOf returns the keys whose change would fail t, and those that it changes. One may come twice.
// Pages are left out, since none changes without its head.
func UsesOf(t *wire.Transaction) (uses []Use) {
	for i := range t.Conditions {
		uses = append(uses, Use{Key: t.Conditions[i].Key})
	}
	for i := range t.Steps {
		if t.Steps[i].Op != wire.Get {
			uses = append(uses, Use{Key: t.Steps[i].Key, Changes: true})
		}
	}
	return slices.DeleteFunc(uses, func(u Use) bool { return wire.IsPage(u.Key) && !wire.IsMessage(u.Key) })
}

// maxClaimBytes ends a request. The key that crosses it is included.
const maxClaimBytes = 64 << 10

// Requests returns those that take m to the ranges of its keys, and those that will end its turn there. It sorts m's keys.
// rangeEnd guesses where a key's range ends.
func (m Claim) Requests(rangeEnd func(key []byte) string) (claims, ends []wire.Request) {
	slices.SortFunc(m.Keys, func(a, b Use) int { return bytes.Compare(a.Key, b.Key) })
	head, end := codec.AppendUint(nil, m.Turn), ""
	for i := 0; i < len(m.Keys); i++ {
		u := m.Keys[i]
		for ; i+1 < len(m.Keys) && bytes.Equal(m.Keys[i+1].Key, u.Key); i++ {
			u.Changes = u.Changes || m.Keys[i+1].Changes
		}
		beyond := claims == nil || end != "" && string(u.Key) >= end
		if beyond {
			end, ends = rangeEnd(u.Key), append(ends, wire.Request{Op: wire.EndTurn, Key: bytes.Clone(u.Key), Value: head})
		}
		if beyond || len(claims[len(claims)-1].Value) >= maxClaimBytes {
			claims = append(claims, wire.Request{Op: wire.Claim, Key: bytes.Clone(u.Key), Value: slices.Clone(head)})
		}
		last := &claims[len(claims)-1]
		last.Value = codec.AppendBool(codec.AppendBytes(last.Value, u.Key), u.Changes)
	}
	return claims, ends
}

// DecodeClaim reads the Value of one of those.
func DecodeClaim(b []byte) (Claim, bool) {
	r := codec.NewReader(b)
	m := Claim{Turn: codec.Uint[wire.Turn](r)}
	for r.More() && len(m.Keys) < wire.MaxTransactionItems {
		m.Keys = append(m.Keys, Use{Key: r.Bytes(), Changes: r.Bool()})
	}
	return whole(m, r)
}

const claimedDetail = "other transactions or scripts have their turn on the key"

// ClaimRefusal is for what would change a key of another turn. A tentative Commit gets it at once, and should claim its keys.
func ClaimRefusal() wire.Response { return wire.Response{Code: wire.Locked, Detail: claimedDetail} }

// MetClaim reports whether resp is that.
func MetClaim(resp *wire.Response) bool {
	return resp.Code == wire.Locked && resp.Detail == claimedDetail
}

// Turns numbers turns by a logical clock: whoever has met a turn at a leader gives its own next a higher number.
// So a turn that keeps its number becomes the lowest. It is safe for concurrent use.
type Turns struct{ highest atomic.Uint64 }

// Next returns a new turn, whose low bits are those of who. If two get the same number they only share their claims.
func (t *Turns) Next(who uint64) wire.Turn {
	const step = 1 << 16
	return wire.Turn(t.highest.Add(step)/step*step + who%step)
}

// See notes a turn of another, and returns the highest so far.
func (t *Turns) See(turn wire.Turn) wire.Turn {
	for {
		if seen := t.highest.Load(); seen >= uint64(turn) || t.highest.CompareAndSwap(seen, uint64(turn)) {
			return max(wire.Turn(seen), turn)
		}
	}
}

// Hear takes the answer to a Claim, and reports whether that must be sent again. After a failure its sender goes ahead without it.
func (t *Turns) Hear(resp *wire.Response) (waits bool) {
	if resp.Code == wire.OK || resp.Code == wire.No {
		t.See(wire.Turn(resp.Number))
	}
	return resp.Code == wire.No
}

// Claims are those that one leader has granted. The zero value has none.
//
// Invariant: a key that one turn may change has no other. TestClaimsGoToTheLowestTurn checks that.
type Claims struct {
	holders map[string][]holder
	keys    map[wire.Turn]map[string]bool // Those that each has been granted, and may have lost since.
	bytes   int64
}

type holder struct {
	turn    wire.Turn
	changes bool
}

// Bytes returns about how much memory they take.
func (cs *Claims) Bytes() int64 { return cs.bytes }

func claimBytes(key string) int64 { return int64(len(key)) + 160 }

// Bars reports whether a turn other than this one, which may be zero, has key.
func (cs *Claims) Bars(turn wire.Turn, key []byte) bool {
	return slices.ContainsFunc(cs.holders[string(key)], func(h holder) bool { return h.turn != turn })
}

// BarsAny reports whether t would change such a key.
func (cs *Claims) BarsAny(t *wire.Transaction) bool {
	return len(cs.holders) > 0 && slices.ContainsFunc(t.Steps, func(s wire.Step) bool { return s.Op != wire.Get && cs.Bars(t.Turn, s.Key) })
}

// MustWait reports whether a lower turn has one of m's keys, and cannot share it. m also lets a plain write go first, of which
// awaited tells, unless that waits for a higher turn: that one might be waiting for m in another range.
func (cs *Claims) MustWait(m Claim, awaited func(key []byte) bool) bool {
	return slices.ContainsFunc(m.Keys, func(u Use) bool {
		yields := awaited(u.Key)
		for _, h := range cs.holders[string(u.Key)] {
			if h.turn < m.Turn && (h.changes || u.Changes) {
				return true
			}
			yields = yields && h.turn < m.Turn
		}
		return yields
	})
}

// Grant gives a key to a turn that need not wait for it. Higher turns lose it, unless they can share it.
func (cs *Claims) Grant(turn wire.Turn, u Use) {
	if cs.holders == nil {
		cs.holders, cs.keys = map[string][]holder{}, map[wire.Turn]map[string]bool{}
	}
	if cs.keys[turn] == nil {
		cs.keys[turn] = map[string]bool{}
	}
	key := string(u.Key)
	if !cs.keys[turn][key] {
		cs.keys[turn][key], cs.bytes = true, cs.bytes+claimBytes(key)
	}
	own := holder{turn, u.Changes || slices.Contains(cs.holders[key], holder{turn, true})}
	others := slices.DeleteFunc(cs.holders[key], func(h holder) bool { return h.turn == turn || h.changes || own.changes })
	cs.holders[key] = append(others, own)
}

// End frees the keys of a turn.
func (cs *Claims) End(turn wire.Turn) {
	for key := range cs.keys[turn] {
		cs.holders[key] = slices.DeleteFunc(cs.holders[key], func(h holder) bool { return h.turn == turn })
		if len(cs.holders[key]) == 0 {
			delete(cs.holders, key)
		}
		cs.bytes -= claimBytes(key)
	}
	delete(cs.keys, turn)
	if len(cs.keys) == 0 {
		*cs = Claims{} // A map never shrinks.
	}
}
