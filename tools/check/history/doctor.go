package history

import (
	"fmt"
	"slices"
	"strconv"
)

// A forgery changes the sound history of one key, which ends with a read that
// follows all else, into one that breaks a promise. It reports whether it could.
type forgery func(ops []Op, last *Op) bool

var forgeries = map[string]forgery{
	"a lost write": func(ops []Op, last *Op) bool {
		ok := len(ops) == 2 && ops[0].Kind == Put && ops[0].Outcome == Done && last.Value != ""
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
