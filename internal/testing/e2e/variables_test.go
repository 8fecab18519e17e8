package e2e

import (
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/drover-kv/drover/internal/testing/localcluster/localtest"
)

// None of these may get as far as a node.
func TestAVariableIsCheckedAsItsFlagIs(t *testing.T) {
	for _, c := range []struct{ variable, line, want string }{
		{"PREFIX=stock/", "restore --from file:///b --check", "[check prefix] were all set"},
		{"CHECK=true", "restore --from file:///b --prefix stock/", "[check prefix] were all set"},
		{"DISMISS=true", "restore --from file:///b", "[dismiss from] were all set"},
		{"INTO=undo/", "restore --from file:///b", "--into needs --prefix"},
		{"PREFIX=stock/", "restore --from redis://127.0.0.1:1", "only for a backup"},
		{"WRITE=shop/", "grant shop --none", "[none write] were all set"},
		{"RANGE=true", "del k", "usage:"},
		{"CHECK=false", "restore --from file:///b --prefix stock/", "not HOST:PORT"},
	} {
		cmd := exec.CommandContext(t.Context(), localtest.Binary(t), append(strings.Fields(c.line), "--addr", "nowhere")...)
		cmd.Env = append(os.Environ(), "DROVER_"+c.variable)
		if out, err := cmd.CombinedOutput(); err == nil || !strings.Contains(string(out), c.want) {
			t.Errorf("DROVER_%s drover %s ends with %v and %q", c.variable, c.line, err, out)
		}
	}
}
