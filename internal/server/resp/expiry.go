package resp

import (
	"fmt"
	"math"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/version"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/server/numeral"
)

// This file builds the commands that set or read a time to live. An absolute time
// goes to the key's leader as it is: see wire.Options.Date.

// The replies of TTL and the like that are not times.
const (
	neverExpires = -1
	noSuchKey    = -2
)

// A timeUnit is one of Redis's four ways to say when a key expires.
type timeUnit struct {
	ms       int16 // In one unit.
	absolute bool  // Counted from 1970, and not from now.
}

// timeUnits has them by the names of SET's options.
var timeUnits = map[string]timeUnit{"ex": {1000, false}, "px": {1, false}, "exat": {1000, true}, "pxat": {1, true}}

// ttl converts n units to a wire.Options.TTL, which is negative if the time has come. Like Redis, it
// fails if the time does not fit in 64 bits of milliseconds.
func (u timeUnit) ttl(n int64, now time.Time) (_ time.Duration, ok bool) {
	unit, nowMs := int64(u.ms), now.UnixMilli()
	if n > math.MaxInt64/unit || n < math.MinInt64/unit || !u.absolute && n*unit > math.MaxInt64-nowMs {
		return 0, false
	}
	ms := max(n*unit, 0)
	if u.absolute {
		ms -= nowMs
	}
	if ms <= 0 {
		return -1, true
	}
	return time.Duration(min(ms, wire.MaxTTL.Milliseconds())) * time.Millisecond, true
}

// give sets the time to live of o to n units, and reports whether that fits. c is nil in a program, which sees to the gate itself.
func (u timeUnit) give(o *wire.Options, n int64, c *conn) (ok bool) {
	now := time.Now()
	o.TTL, ok = u.ttl(n, now)
	date := clock.Date(n * int64(u.ms))
	longPast := date <= 0 || !date.IsSet() && clock.DateOf(now).IsSet()
	if ok && u.absolute && !longPast && (c == nil || !c.server.joined() || c.server.Cluster.ClusterVersion() >= version.Dates) {
		o.TTL, o.Date = max(o.TTL, time.Millisecond), date
	}
	return ok
}

// dateError is Config.DateError. It is zero for a nil conn.
func (c *conn) dateError() time.Duration {
	if c == nil || c.server.DateError == nil {
		return 0
	}
	return c.server.DateError()
}

// express converts the answer to a Get with wire.ReturnTTL to the nearest whole unit.
func (u timeUnit) express(leftMs int64, now time.Time) int64 {
	if leftMs == 0 {
		return neverExpires
	}
	if u.absolute {
		leftMs += now.UnixMilli()
	}
	return (leftMs + int64(u.ms)/2) / int64(u.ms)
}

func invalidTime(verb string) *command {
	return refusing(fmt.Sprintf("ERR invalid expire time in '%s' command", verb))
}

// A lifetimeOption is the one option of SET or GETEX that concerns the key's time to live.
type lifetimeOption struct {
	name  string // Empty if there is none.
	count []byte // Of units, if the name is one of timeUnits.
}

// take reads the first of options, which is in lower case, and returns how many arguments that took. It returns zero
// unless the option is a unit with its count, or is the word bare, and agrees with any that came before.
func (o *lifetimeOption) take(options [][]byte, bare string) (used int) {
	name := string(options[0])
	_, isUnit := timeUnits[name]
	switch {
	case o.name != "" && o.name != name:
	case name == bare:
		o.name, used = name, 1
	case isUnit && len(options) > 1:
		o.name, o.count, used = name, options[1], 2
	}
	return used
}

// applyTo gives c the time to live, if there is one. It returns c, or else a refusal.
func (o lifetimeOption) applyTo(on *conn, c *command, verb string) *command {
	unit, isUnit := timeUnits[o.name]
	if !isUnit {
		return c
	}
	n, ok := numeral.ParseInt(o.count)
	if !ok {
		return refusing(errNoInteger)
	}
	if !unit.give(&c.only[0].Options, n, on) || n <= 0 {
		return invalidTime(verb)
	}
	return c
}

func settingFor(verb, unit string) func(*conn, [][]byte) *command {
	return func(c *conn, args [][]byte) *command {
		return lifetimeOption{unit, args[1]}.applyTo(c, newCommand(wire.Put, okOrNil, [][]byte{args[0], args[2]}, 2), verb)
	}
}

func buildGetEx(c *conn, args [][]byte) *command {
	var lifetime lifetimeOption
	for options := args[1:]; len(options) > 0; {
		lower(options[0])
		used := lifetime.take(options, "persist")
		if used == 0 {
			return refusing(errSyntax)
		}
		options = options[used:]
	}
	if lifetime.name == "" {
		return newCommand(wire.Get, oneValue, args[:1], 1)
	}
	return lifetime.applyTo(c, returningOld(wire.Expire)(nil, args[:1]), "getex")
}

var expireConditions = map[string]wire.Flags{"nx": wire.IfNoTTL, "xx": wire.IfTTL, "gt": wire.IfLater, "lt": wire.IfSooner}

func expiring(verb, unit string) func(*conn, [][]byte) *command {
	return func(c *conn, args [][]byte) *command {
		var options wire.Options
		for _, word := range args[2:] {
			flag, known := expireConditions[string(lower(word))]
			if !known {
				return refusing("ERR Unsupported option " + string(lower(word)))
			}
			options.Flags |= flag
		}
		n, ok := numeral.ParseInt(args[1])
		switch {
		case options.Has(wire.IfNoTTL) && options.Flags != wire.IfNoTTL:
			return refusing("ERR NX and XX, GT or LT options at the same time are not compatible")
		case options.Has(wire.IfLater) && options.Has(wire.IfSooner):
			return refusing("ERR GT and LT options at the same time are not compatible")
		case !ok:
			return refusing(errNoInteger)
		}
		if !timeUnits[unit].give(&options, n, c) {
			return invalidTime(verb)
		}
		return newCommand(wire.Expire, okCount, args[:1], 1).withOptions(options)
	}
}

func buildPersist(_ *conn, args [][]byte) *command {
	return newCommand(wire.Expire, okCount, args, 1).withOptions(wire.Options{Flags: wire.IfTTL})
}

func readingTTL(unit string) func(*conn, [][]byte) *command {
	return func(on *conn, args [][]byte) *command {
		c := newCommand(wire.Get, expiry, args, 1).withOptions(wire.Options{Flags: wire.ReturnTTL})
		c.unit = timeUnits[unit]
		if c.unit.absolute {
			c.dateError = on.dateError()
		}
		return c
	}
}
