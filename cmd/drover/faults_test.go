package main

import (
	"os/exec"
	"strings"
	"testing"
)

// Only drover-lab can inject faults. The node and the public client need none of the test
// rig, and the program links no more of it than `up` and `demo` need.
func TestWhatShipsHasNoFaultInjection(t *testing.T) {
	const module = "github.com/drover-kv/drover/"
	for shipped, banned := range map[string][]string{
		"client":               {"internal/testing/"},
		"internal/server/node": {"internal/testing/"},
		"cmd/drover":           {"internal/testing/faultinject", "internal/testing/chaos", "internal/testing/sim"},
	} {
		out, err := exec.Command("go", "list", "-deps", module+shipped).Output()
		if err != nil || !strings.Contains(string(out), module+"internal/net/transport\n") {
			t.Fatalf("the imports of %s: %v\n%s", shipped, err, out)
		}
		for used := range strings.FieldsSeq(string(out)) {
			for _, prefix := range banned {
				if strings.HasPrefix(used, module+prefix) {
					t.Errorf("%s depends on %s", shipped, used)
				}
			}
		}
	}
}
