package chaos

import (
	"fmt"
	"maps"
	"slices"
	"strconv"

	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/testing/lincheck"
)

// checkDurable holds the writes against the final content by plain counting. It
// overlaps with the search for a linearization, but shares no code with it, and
// says in so many words what became of a write.
func checkDurable(ops []lincheck.Op, final *lincheck.Op) (found []Violation) {
	content, counters := map[string]string{}, map[string][]*lincheck.Op{}
	for _, p := range final.Pairs {
		content[p.Key] = p.Value
	}
	for i := range ops {
		op := &ops[i]
		if op.Kind == wire.Increment && !isPiped(op.Key) {
			counters[op.Key] = append(counters[op.Key], op)
		}
		if op.Kind != wire.Put || !isReceipt(op.Key) {
			continue
		}
		switch value, present := content[op.Key]; {
		case op.Outcome == lincheck.Answered && value != op.Value:
			found = append(found, Violation{Durable, op.Call, op.Return, fmt.Sprintf("lost: %q was acknowledged, and is now %q", op.Key, value)})
		case op.Outcome == lincheck.NotApplied && present:
			found = append(found, Violation{Durable, op.Call, op.Return, fmt.Sprintf("%q was refused as not applied, and exists", op.Key)})
		}
	}
	for _, key := range slices.Sorted(maps.Keys(counters)) {
		total, _ := strconv.ParseInt(content[key], 10, 64) // Anything else counts as zero.
		if v, bad := checkCounter(counters[key], total); bad {
			found = append(found, v)
		}
	}
	return append(found, checkPipelines(ops, content)...)
}

// checkCounter takes the increments, each by one, of a client that made them
// one after another.
func checkCounter(increments []*lincheck.Op, total int64) (v Violation, bad bool) {
	var least, most int64
	for _, op := range increments {
		if op.Outcome != lincheck.NotApplied {
			most++
		}
		if op.Outcome != lincheck.Answered {
			continue
		}
		if fault := countFault(op.Number, least+1, most); fault != "" {
			return Violation{Durable, op.Call, op.Return, fmt.Sprintf("an increment of %q returned %s", op.Key, fault)}, true
		}
		least = op.Number
	}
	last, fault := increments[len(increments)-1], countFault(total, least, most)
	return Violation{Durable, last.Call, last.Return, fmt.Sprintf("%q ended at %s", last.Key, fault)}, fault != ""
}

func countFault(got, least, most int64) string {
	switch {
	case got < least:
		return fmt.Sprintf("%d, not at least %d: a write was lost or reordered", got, least)
	case got > most:
		return fmt.Sprintf("%d, not at most %d: a write applied twice, or after its refusal", got, most)
	}
	return ""
}
