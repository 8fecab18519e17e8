package recovery

import (
	"errors"
	"fmt"
	"syscall"
	"testing"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/cluster/api"
	"github.com/drover-kv/drover/internal/cluster/membership"
	"github.com/drover-kv/drover/internal/disk/engine"
	"github.com/drover-kv/drover/internal/disk/identity"
	"github.com/drover-kv/drover/internal/disk/raftlog"
	"github.com/drover-kv/drover/internal/disk/salvage"
	"github.com/drover-kv/drover/internal/kv/statemachine"
)

// A retiredHost is a node that waits to join, and has kept the directories "data" and "log".
// The data has a replica of each of the ranges 2 and 3.
type retiredHost struct {
	Host
	Archive
	listErr, dataErr, logErr error
	identityErr              error // Of another retired store.
	readErr                  error // Of the first replica's keys.
	badRecords               bool  // Of the first replica.
}

func (h retiredHost) Self() membership.Member   { return membership.Member{} }
func (h retiredHost) Members() *membership.List { return &membership.List{} }
func (h retiredHost) Retired() ranges.NodeID    { return 1 }
func (h retiredHost) Addresses() []string       { return nil }
func (h retiredHost) Bar() ranges.Bar           { return ranges.Bar{} }
func (h retiredHost) Close()                    {}

func (h retiredHost) Kept(wire.ClusterID) (Kept, error) {
	kept := Kept{Data: []string{"data"}}
	if h.listErr != nil {
		return Kept{}, h.listErr
	} else if h.logErr != nil {
		kept.Logs = []string{"log"}
	} else if h.identityErr != nil {
		kept.Unidentified = map[string]error{"other": h.identityErr}
	}
	return kept, nil
}

func (h retiredHost) OpenData(string) (Archive, error)         { return h, h.dataErr }
func (h retiredHost) OpenLog(string) (*raftlog.Remains, error) { return nil, h.logErr }

func (h retiredHost) Load() (map[engine.Home][]engine.Record, error) {
	all := map[engine.Home][]engine.Record{}
	for id, span := range map[ranges.RangeID]ranges.Span{2: {End: "m"}, 3: {Start: "m"}} {
		desc := &ranges.Descriptor{ID: id, Span: span, Generation: 1, Replicas: []ranges.Replica{{ID: 1, Node: 1}}, NextReplica: 2}
		state := statemachine.New(engine.Space(id), desc)
		all[state.Home] = state.Records()
		if id == 2 && h.badRecords {
			all[state.Home] = nil
		}
	}
	return all, nil
}

func (h retiredHost) Unreadable(_ engine.Space, span ranges.Span) (ranges.Spans, error) {
	if span.Start == "" {
		return nil, h.readErr
	}
	return nil, nil
}

// A recovery that does without a copy cannot be undone, and with --allow-empty leads to that copy's
// deletion. So only damage is a reason to leave one out.
func TestAnInventoryLeavesOutOnlyWhatIsDamaged(t *testing.T) {
	_, noData := salvage.OpenArchive(t.TempDir(), engine.Options{MemoryBytes: 16 << 20})
	for name, test := range map[string]struct {
		host   retiredHost
		copies int
		fails  bool
	}{
		"data without files":             {host: retiredHost{dataErr: noData}},
		"a damaged log":                  {host: retiredHost{logErr: fmt.Errorf("opening: %w", raftlog.ErrDamaged)}, copies: 2},
		"one replica's records":          {host: retiredHost{badRecords: true}, copies: 1},
		"a damaged identity":             {host: retiredHost{identityErr: identity.ErrDamaged}, copies: 2},
		"no permission for an identity":  {host: retiredHost{identityErr: syscall.EACCES}, fails: true},
		"no permission":                  {host: retiredHost{dataErr: syscall.EACCES}, fails: true},
		"too many open files for a read": {host: retiredHost{readErr: syscall.EMFILE}, fails: true},
		"an outage of the log's disk":    {host: retiredHost{logErr: raftlog.ErrOutage}, fails: true},
	} {
		t.Run(name, func(t *testing.T) {
			inv, err := NewSurvivor(nil, test.host).inventory(t.Context(), inventoryRequest{Dead: ranges.Fence{Spans: ranges.Spans{{}}}})
			if test.fails && api.CodeOf(err) != api.Refused {
				t.Errorf("the inventory is %+v, %v, and not a refusal", inv, err)
			} else if !test.fails && (err != nil || len(inv.Copies) != test.copies || len(inv.Notes) != 1) {
				t.Errorf("the inventory is %+v, %v, and not %d copies with a note", inv, err, test.copies)
			}
		})
	}
}

func TestANodeThatCannotListItsKeptFilesIsNotTakenToHaveNone(t *testing.T) {
	r, err := NewSurvivor(nil, retiredHost{listErr: errors.New("the directory does not read")}).describeNode(t.Context(), true)
	if err != nil || !r.HasKept {
		t.Errorf("the answer is %+v, %v", r, err)
	}
}
