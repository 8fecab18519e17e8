package chaos

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/testing/keptbug"
)

var tryBugs = flag.Bool("bugs", false, "run TestDeliberateBugs, which takes minutes")

// promiseNames are what kept bugs call the promises.
var promiseNames = map[Promise]string{
	Durable: "durable", Linearizable: "linearizable", Available: "available", Refuses: "refuses", StepsDown: "steps-down", Sheds: "sheds",
	Fenced: "removed", Heals: "heals", Truthful: "truthful", Expires: "expires", Survives: "survives", Upgrades: "upgrades",
}

// TestDeliberateBugs shows that a run can fail, by putting each kept bug back in turn.
//
//	go test ./internal/testing/chaos -run DeliberateBugs -v -timeout 0 -parallel 3 -bugs
func TestDeliberateBugs(t *testing.T) {
	if !*tryBugs {
		t.Skip("needs -bugs")
	}
	binary := filepath.Join(t.TempDir(), "drover-lab")
	if out, err := exec.Command("go", "build", "-tags", keptbug.BuildTag, "-o", binary, "../../../cmd/drover-lab").CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	for _, b := range keptbug.All() {
		if b.Faults == "" {
			continue
		}
		t.Run(b.Name, func(t *testing.T) {
			t.Parallel()
			opts := Options{Seed: 1, Binary: filepath.Join(t.TempDir(), "drover-lab"), Dir: t.TempDir()}
			check(t, os.WriteFile(opts.Binary, fmt.Appendf(nil, "#!/bin/sh\n%s exec '%s' \"$@\"\n", b.Env(), binary), 0o700))
			if b.Faults != "none" {
				opts.For, opts.Faults = 2*time.Minute, strings.Split(b.Faults, ",")
			}
			result, err := Run(t.Context(), opts)
			check(t, err)
			i := slices.IndexFunc(result.Violations, func(v Violation) bool {
				judged := !strings.Contains(v.Detail, "UNDECIDED") && !strings.Contains(v.Detail, "nothing to judge")
				return judged && slices.Contains(b.Breaks, promiseNames[v.Promise])
			})
			if i < 0 {
				t.Fatalf("survived:\n%v", result)
			}
			t.Logf("%s: %v", result.Violations[i].Promise, result.Violations[i])
		})
	}
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
