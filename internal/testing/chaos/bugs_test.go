package chaos

import (
	"encoding/json"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"
)

var tryBugs = flag.Bool("bugs", false, "run TestDeliberateBugs, which takes minutes")

// A bug replaces one piece of one file, under internal/.
type bug struct {
	name, file, right, wrong string
	faults                   string    // If empty, the run has only its finale.
	breaks                   []Promise // Any of them.
}

// secondDefences are, by a bug's name, what must be taken out of another file for that bug to do harm.
var secondDefences = map[string][]bug{
	"trust-an-old-disk": {{file: "kv/replica/message.go", right: "r.checkAcknowledged(m, extra)"}},
}

var bugs = []bug{
	{
		"acknowledge-before-sync", "kv/replica/ready.go", "m.until = r.disk.needed", "m.until = 0",
		"kill-all", []Promise{Durable},
	},
	{
		"forget-the-retry-record", "kv/statemachine/session.go", "case w.ID.Seq <= last.seq:", "case w.ID.Seq < last.seq:",
		"kill,partition", []Promise{Durable},
	},
	{
		"renumber-a-resent-pipeline", "routing/chain/chain.go", "moving := to != ch.home\n	if moving && ch.Pinned() {",
		"moving := to != ch.home || ch.links > 1\n	if false {",
		"pause,partition,one-way", []Promise{Durable},
	},
	{
		"follower-serves-reads", "kv/replica/read.go", "l := r.leaseFor(key, now)",
		`if r.lease.Load() == nil && r.state.Desc.Span.Contains(key) {
				if v, ok, err := r.env.Engine.Get(r.state.Home.Space, key, buf); ok && err == nil {
					return v, Found
				}
			}
			l := r.leaseFor(key, now)`,
		"partition", []Promise{Linearizable},
	},
	{
		"expire-early", "kv/statemachine/expiry.go", "next = Deadline(s.clock, o.TTL)", "next = Deadline(s.clock, o.TTL*9/10)",
		"kill", []Promise{Linearizable},
	},
	{
		"expire-late", "kv/statemachine/expiry.go", "next = Deadline(s.clock, o.TTL)", "next = Deadline(s.clock, o.TTL+1500*time.Millisecond)",
		"kill", []Promise{Expires},
	},
	{
		"trust-an-old-disk", "disk/identity/history.go", "Explain(s Sighting) error {", "Explain(s Sighting) error {\n	s = Sighting{}",
		"old-disk", []Promise{Survives, Heals, Durable},
	},
	{
		"blame-a-sound-disk", "disk/identity/history.go", "case h[i].End < s.Synced", "case h[i].End < s.Synced+1<<20",
		"kill", []Promise{Survives},
	},
	{
		"lead-on-without-a-majority", "kv/replica/leader.go", "if r.ignored() || r.due(l.cutOffAt.Add(quorumGrace)) {", "if false {",
		"one-way,partition,kill-majority", []Promise{StepsDown},
	},
	{
		"refuse-as-unknown", "kv/replica/election.go", "r.refuseCalls(wire.Unavailable)", "r.refuseCalls(wire.Unknown)",
		"kill-majority", []Promise{Refuses},
	},
	{
		"call-every-range-healthy", "cluster/coordinator/status.go",
		"Unavailable: sum.Unavailable + c.countOutages(now), UnderReplicated: sum.UnderReplicated,", "",
		"", []Promise{Truthful},
	},
	{
		"reuse-a-replica-id", "base/ranges/move.go", "case RemoveSource, Abandon:",
		"case RemoveSource, Abandon:\n	if step == Abandon {\n	n.NextReplica--\n	}",
		"kill", []Promise{Fenced},
	},
	{
		"outlive-a-dead-leader", "kv/liveness/liveness.go", "if now >= p.givenUntil {", "if false {",
		"kill", []Promise{Available},
	},
}

// TestDeliberateBugs shows that a run can fail. It builds the program with each
// bug laid over the source, which stays as it is.
//
//	go test ./internal/testing/chaos -run DeliberateBugs -v -timeout 0 -parallel 3 -bugs
func TestDeliberateBugs(t *testing.T) {
	if !*tryBugs {
		t.Skip("needs -bugs")
	}
	for _, b := range bugs {
		t.Run(b.name, func(t *testing.T) {
			t.Parallel()
			opts := Options{Seed: 1, Binary: b.build(t), Dir: t.TempDir()}
			if b.faults != "" {
				opts.For, opts.Faults = 2*time.Minute, strings.Split(b.faults, ",")
			}
			result, err := Run(t.Context(), opts)
			check(t, err)
			i := slices.IndexFunc(result.Violations, func(v Violation) bool {
				return slices.Contains(b.breaks, v.Promise) && !strings.Contains(v.Detail, "UNDECIDED") && !strings.Contains(v.Detail, "nothing to judge") // Those catch nothing.
			})
			if i < 0 {
				t.Fatalf("survived:\n%v", result)
			}
			t.Logf("%s: %v", result.Violations[i].Promise, result.Violations[i])
		})
	}
}

// TestKeptBugsAreCurrent is the part of TestDeliberateBugs that needs no compiler.
func TestKeptBugsAreCurrent(t *testing.T) {
	for _, b := range bugs {
		t.Run(b.name, func(t *testing.T) {
			for _, part := range append(secondDefences[b.name], b) {
				part.apply(t)
			}
		})
	}
}

// apply returns the path of the bug's file, and what it holds with the bug.
func (b bug) apply(t *testing.T) (original, patched string) {
	original, err := filepath.Abs(filepath.Join("../..", b.file))
	check(t, err)
	source, err := os.ReadFile(original)
	check(t, err)
	if n := strings.Count(string(source), b.right); n != 1 {
		t.Fatalf("%s has %q %d times", b.file, b.right, n)
	}
	return original, strings.Replace(string(source), b.right, b.wrong, 1)
}

func (b bug) build(t *testing.T) (binary string) {
	dir, files := t.TempDir(), map[string]string{}
	for _, part := range append(secondDefences[b.name], b) {
		original, patched := part.apply(t)
		files[original] = filepath.Join(t.TempDir(), "wrong.go")
		check(t, os.WriteFile(files[original], []byte(patched), 0o600))
	}
	overlay, binary := filepath.Join(dir, "overlay.json"), filepath.Join(dir, "drover-lab")
	replace, err := json.Marshal(map[string]any{"Replace": files})
	check(t, err)
	check(t, os.WriteFile(overlay, replace, 0o600))
	if out, err := exec.Command("go", "build", "-overlay", overlay, "-o", binary, "../../../cmd/drover-lab").CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	return binary
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
