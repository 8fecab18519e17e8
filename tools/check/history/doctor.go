package history

import (
	"fmt"
	"slices"
	"strconv"
	"time"
)

// A forgery changes the sound history of one key, which ends with a read that
// follows all else, into one that breaks a promise. It reports whether it could.
type forgery func(ops []Op, last *Op) bool

var forgeries = map[string]forgery{
	"a lost write": func(ops []Op, last *Op) bool {
		ok := isPut(ops[0]) && !slices.ContainsFunc(ops[1:], func(op Op) bool { return op.Kind != Get })
		last.Value = ""
		return ok
	},
	"a refused write that applied": func(ops []Op, last *Op) bool {
		ops[0].Outcome = Refused
		return ops[0].Kind == Put && last.Value != "" && ops[0].Value == last.Value
	},
	"a stale read": func(ops []Op, last *Op) bool {
		old := slices.IndexFunc(ops, isPut)
		if old < 0 || !slices.ContainsFunc(ops, func(op Op) bool { return isPut(op) && op.Call > ops[old].Return }) {
			return false
		}
		last.Value = ops[old].Value
		return true
	},
	"an early expiry": func(ops []Op, last *Op) bool {
		ok := isLease(ops) && ops[1].Reply != "" && ops[1].Return < ops[0].Call+ops[0].TTL && ops[1].Command[0] == "GET"
		for i := 1; i < len(ops); i++ {
			ops[i].Command, ops[i].Reply, ops[i].Value = nil, "", ""
		}
		return ok
	},
	"an expired key that came back": func(ops []Op, last *Op) bool {
		if !isLease(ops) {
			return false
		}
		ops[0].Grace, last.Value = time.Hour, ops[0].Command[1]
		return slices.ContainsFunc(ops, func(op Op) bool {
			return op.Outcome == Done && slices.Equal(op.Command, []string{"GET"}) && op.Reply == "" && op.Call > ops[0].Return
		})
	},
	"a backup of a value that was gone": func(ops []Op, last *Op) bool {
		i := slices.IndexFunc(ops, func(op Op) bool { return op.Command != nil && op.Command[0] == Restored })
		if i < 0 || !isLease(ops) || ops[1].Outcome != Done || ops[i-1].Outcome != Done || ops[i-1].Reply != "" || ops[i-1].Return > ops[i].Call {
			return false
		}
		ops[0].Grace, ops[i].Value, ops[i].Reply = time.Hour, ops[0].Command[1], "1"
		return true
	},
	"an increment applied twice": func(ops []Op, last *Op) bool {
		last.Value = strconv.Itoa(len(ops))
		return isCounter(ops)
	},
	"a lost increment": func(ops []Op, last *Op) bool {
		last.Value = ""
		return slices.ContainsFunc(ops, func(op Op) bool { return op.Kind == Increment && op.Outcome == Done })
	},
}

func isPut(op Op) bool { return op.Kind == Put && op.Outcome == Done && op.Value != "" }

// isLease reports whether a key was set once, with a time to live, and then only read.
func isLease(ops []Op) bool {
	return len(ops) > 2 && ops[0].TTL > 0 && ops[0].Command[0] == "SET" && len(ops[0].Command) == 4 && ops[0].Outcome == Done &&
		ops[1].Command != nil && !slices.ContainsFunc(ops[1:], func(op Op) bool { return op.Kind != Get })
}

// Doctor plants each kind of violation in a copy of a sound record. It returns how
// many it could plant, and an error if Check would have missed one.
func Doctor(record []Op) (planted int, err error) {
	keys := ByKey(record)
	for name, forge := range forgeries {
		for _, ops := range keys {
			ops = slices.Clone(ops)
			last := &ops[len(ops)-1]
			if last.Kind != Get || last.Outcome != Done || !forge(ops, last) {
				continue
			}
			if checkKey(ops) == nil {
				return planted, fmt.Errorf("the checker missed %s at key %s", name, last.Key)
			}
			planted++
			break
		}
	}
	return planted, nil
}
