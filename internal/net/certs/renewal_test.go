package certs

import (
	"testing"
	"time"
)

func TestANameIsNotTakenFromANodeForAClientOrTheReverse(t *testing.T) {
	ca := must(NewAuthority(t.TempDir()))
	for name, roles := range map[string][2]Role{"n1": {Node, Admin}, "shop": {ReadOnly, Node}} {
		dir := must(ca.Issue(name, roles[0], nil, -time.Minute))
		if _, err := ca.Issue(name, roles[1], nil, Lifetime); err == nil {
			t.Errorf("%s went from %s to %s", name, roles[0], roles[1])
		}
		if renewed, err := ca.Issue(name, roles[0], nil, Lifetime); err != nil || renewed != dir {
			t.Errorf("renewing %s: %v", name, err)
		}
	}
}
