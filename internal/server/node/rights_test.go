package node

import (
	"slices"
	"strings"
	"testing"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/rights"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/net/certs"
	"github.com/drover-kv/drover/internal/net/transport"
)

var shopRights = rights.New("shop", []string{"lent/", "\xff"}, []string{"own/"})

func shopMay(req wire.Request) bool {
	return denial(transport.Principal{Name: "shop", Role: string(certs.Limited)}, shopRights, &req) == ""
}

func TestEveryOpIsJudgedByItsKeys(t *testing.T) {
	reads := []wire.Op{wire.Get, wire.OrderedGet}
	writes := []wire.Op{
		wire.Put, wire.Delete, wire.DeleteIfPresent, wire.PutIfAbsent, wire.PutIfPresent, wire.CompareAndSet,
		wire.Increment, wire.CompareAndDelete, wire.Append, wire.Expire,
	}
	barred := []wire.Op{wire.SetGate, wire.Prepare, wire.Decide, wire.Resolve, wire.Ask, wire.Evaluate, wire.Merge, wire.Weigh, wire.Claim, wire.EndTurn}
	listed := slices.Concat(reads, writes, barred, []wire.Op{wire.Scan, wire.Commit})
	own := wire.Step{Op: wire.Put, Key: []byte("own/2")}
	for op := range wire.OptionsBit {
		if err := (&wire.Request{Op: op}).CheckSizes(); !slices.Contains(listed, op) && (err == nil || !strings.Contains(err.Error(), "unknown operation")) {
			t.Errorf("operation %d is new: decide on it in checkRights, and list it here", op)
		}
		for _, key := range []string{"own/1", "lent/1", "own", "own0", ""} {
			want := key == "own/1" && slices.Contains(writes, op) || strings.HasSuffix(key, "/1") && slices.Contains(reads, op)
			step := wire.Step{Op: op, Key: []byte(key)}
			ways := []wire.Request{(&wire.Transaction{Steps: []wire.Step{own, step}}).Request(), (&wire.Transaction{Steps: []wire.Step{step, own}}).Request()}
			if op != wire.Commit {
				ways = append(ways, wire.Request{Op: op, Key: step.Key})
			}
			for way, req := range ways {
				if shopMay(req) != want {
					t.Errorf("operation %d on %q, sent in way %d: allowed is %v", op, key, way, !want)
				}
			}
		}
	}
	for key, want := range map[string]bool{"lent/1": true, "other": false} {
		req := (&wire.Transaction{Conditions: []wire.Condition{{Test: wire.Present, Key: []byte(key)}}, Steps: []wire.Step{own}}).Request()
		homed := (&wire.Transaction{Steps: []wire.Step{own}}).Request()
		homed.Key = []byte(key)
		if shopMay(req) != want || shopMay(homed) != want {
			t.Errorf("a transaction that tests %q, or has its home there: allowed is not %v", key, want)
		}
	}
	for _, req := range []wire.Request{{Range: ranges.SystemRange}, {Options: wire.Options{Flags: wire.ForRestore}}, {Options: wire.Options{Flags: wire.PastGate}}} {
		req.Op, req.Key = wire.Get, own.Key
		if shopMay(req) {
			t.Errorf("%+v is allowed", req)
		}
	}
}

func TestAScanMustLieWithinTheRights(t *testing.T) {
	for span, want := range map[ranges.Span]bool{
		{Start: "own/", End: "own0"}: true, {Start: "lent/1", End: "lent/2"}: true, {Start: "\xff"}: true,
		{Start: "own/"}: false, {End: "own0"}: false, {}: false, {Start: "own/", End: "own0\x00"}: false,
		{Start: "own", End: "own0"}: false, {Start: "lent/", End: "own0"}: false, {Start: "lent/", End: "own/1"}: false,
	} {
		start, end := []byte(span.Start), []byte(span.End)
		if up, down := shopMay(wire.Request{Op: wire.Scan, Key: start, End: end}), shopMay(wire.ScanBack(start, end)); up != want || down != want {
			t.Errorf("%v: allowed is %v, and in reverse %v", span, up, down)
		}
	}
}

func TestAnAllowedRequestAllocatesNothing(t *testing.T) {
	req := &wire.Request{Op: wire.Put, Key: []byte("own/1")}
	if n := testing.AllocsPerRun(100, func() { _ = checkRights(shopRights, req) }); n != 0 {
		t.Errorf("%v allocations", n)
	}
}
