package membership

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/drover-kv/drover/internal/base/version"
	"github.com/drover-kv/drover/internal/cluster/api"
)

func TestAWrongGrantChangesNothing(t *testing.T) {
	r := Alone(1, Member{ID: FirstNode})
	r.ClusterVersion = version.V0_4
	sound := api.Grant{Name: "shop", Write: []api.Key{"b \xff/", "a/", "a/"}}
	if err := r.Grant(sound); api.CodeOf(err) != api.Refused || r.Grants != nil {
		t.Fatalf("before the upgrade: %v", err)
	}
	r.ClusterVersion = version.Grants
	if err := r.Grant(sound); err != nil {
		t.Fatal(err)
	}
	before := r.Encode()
	for _, g := range []api.Grant{
		{Read: []api.Key{"a/"}}, {Name: "sh op"}, {Name: "shop", Read: []api.Key{""}}, {Name: "shop", Write: []api.Key{"a\x00"}},
		{Name: "shop", Read: []api.Key{api.Key(strings.Repeat("p", maxPrefixBytes+1))}},
		{Name: "shop", Read: slices.Repeat([]api.Key{"a/"}, maxPrefixes), Write: []api.Key{"b/"}},
	} {
		if err := r.Grant(g); api.CodeOf(err) != api.Invalid || !bytes.Equal(r.Encode(), before) {
			t.Errorf("%q gives %v", g, err)
		}
	}
	if err := r.Next().Grant(api.Grant{Name: "shop"}); err != nil || !bytes.Equal(r.Encode(), before) {
		t.Errorf("a change of the next list has changed this one: %v", err)
	}
	if read, err := Decode(before); err != nil || !slices.Equal(read.Grants[0].Write, []api.Key{"a/", "b \xff/"}) {
		t.Errorf("it is read back as %+v: %v", read, err)
	}
}

func TestGrantsAreBounded(t *testing.T) {
	for _, prefix := range []string{"p", strings.Repeat("p", maxPrefixBytes)} {
		r := &List{ClusterVersion: version.Grants}
		for i := 0; i <= maxGrants && r.Grant(api.Grant{Name: fmt.Sprint("team", i), Read: []api.Key{api.Key(prefix)}}) == nil; i++ {
		}
		if n := len(r.Grants); n < 400 || n > maxGrants || n*len(prefix) > maxGrantsBytes {
			t.Errorf("it keeps %d grants of %d bytes", n, len(prefix))
		}
		if err := r.Grant(api.Grant{Name: "team0"}); err != nil {
			t.Errorf("a full list gives none up: %v", err)
		}
	}
}
