// Package aging works out how much time a range's clock has missed, so that its keys age while it has no leader.
//
// Each replica keeps a Receipt in its log, for the latest entry that told it the range's clock. From that it can tell a
// new leader the entry's age, also after a crash. The leader holds a Poll of those answers. The package does no I/O and
// reads no clock. docs/protocol.md has the argument.
package aging

import (
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/codec"
	"github.com/drover-kv/drover/internal/base/mutant"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/kv/statemachine"
)

// longest bounds an age, so that no run of absurd dates overflows a range's clock.
const longest = 10 * 365 * 24 * time.Hour

// A Moment is one reading of a node's two clocks.
type Moment struct {
	Machine clock.Machine // Whose clock Boot is on. Never zero.
	Boot    clock.Time
	Wall    clock.Date
}

// A Receipt says that an entry which sets its range's clock to Clock had been proposed by At. That stays true
// whatever becomes of the entry, so an old receipt can make no key early. The zero Receipt is none.
type Receipt struct {
	statemachine.Position
	Clock time.Duration
	At    Moment
}

// Encode returns r as a log keeps it.
func (r Receipt) Encode() string {
	var room [64]byte
	b := codec.AppendUint(codec.AppendUint(room[:0], r.Term), r.Index)
	b = codec.AppendFixed(codec.AppendInt(b, r.Clock.Milliseconds()), r.At.Machine)
	return string(codec.AppendInt(codec.AppendInt(b, r.At.Boot), r.At.Wall))
}

// Decode is the inverse of Encode. It returns the zero Receipt for anything else.
func Decode(encoded string) Receipt {
	in := codec.NewReader([]byte(encoded))
	r := Receipt{
		Position: statemachine.Position{Term: codec.Uint[ranges.Term](in), Index: codec.Uint[ranges.Index](in)},
		Clock:    time.Duration(in.Int()) * time.Millisecond,
		At:       Moment{Machine: clock.Machine(in.Fixed()), Boot: clock.Time(in.Int()), Wall: clock.Date(in.Int())},
	}
	if in.Close() != nil {
		return Receipt{}
	}
	return r
}

// Age returns what the holder of r tells a new leader. It goes by the boot clock if that is still the same one. Otherwise it
// compares the node's wall clock with itself, so nodes need not agree on the date.
func (r Receipt) Age(now Moment) wire.Age {
	age := wire.Age{Term: r.Term, Index: r.Index, Clock: r.Clock}
	switch {
	case r == Receipt{}:
	case r.At.Machine == now.Machine && !mutant.On("expiry-ignores-boot-clock"), mutant.On("expiry-trusts-clock-across-reboot"):
		age.Length, age.Measured = now.Boot.Sub(r.At.Boot), true
	case r.At.Wall.IsSet() && !mutant.On("expiry-ignores-wall-clocks"):
		age.Length = now.Wall.Sub(r.At.Wall)
	}
	age.Length = min(max(age.Length, clock.Precision), longest) - clock.Precision
	return age
}

// ForPart returns the receipt of a range that splits off, if the last write before the split is at wrote.
// The part has no writes of its own, so whatever bears on that write bears on all its keys.
func (r Receipt) ForPart(wrote statemachine.Position) Receipt {
	if wrote == (statemachine.Position{}) || r.Before(wrote) || mutant.On("expiry-part-gets-no-receipt") {
		return Receipt{}
	}
	r.Position = statemachine.Birth
	return r
}
