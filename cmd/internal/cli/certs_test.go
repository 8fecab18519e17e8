package cli

import (
	"strings"
	"testing"
)

func TestRevokingSaysThatAPasswordRemains(t *testing.T) {
	dir := t.TempDir()
	run := func(line string) string {
		var out strings.Builder
		cmd := certsCommand()
		cmd.SetOut(&out)
		cmd.SetArgs(append(strings.Fields(line), "--ca", dir))
		if err := cmd.Execute(); err != nil {
			t.Fatal(err)
		}
		return out.String()
	}
	run("ca")
	run("client alice --role admin")
	run("client bob --role admin")
	run("password alice --role admin")
	if out := run("revoke alice"); !strings.Contains(out, "certs password alice --remove") {
		t.Errorf("for a holder with a password, it says %q", out)
	}
	if out := run("revoke bob"); strings.Contains(out, "password") {
		t.Errorf("for a holder without one, it says %q", out)
	}
}
