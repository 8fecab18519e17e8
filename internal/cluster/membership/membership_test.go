package membership

import (
	"fmt"
	"reflect"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/cluster/api"
)

func bootstrapped() *List {
	return Alone(7, Member{ID: FirstNode, Token: 1, Contact: Contact{Addr: "a"}})
}

func TestJoiningTwiceGivesOneID(t *testing.T) {
	r := bootstrapped()
	if first, again := r.Register(2, Contact{Addr: "b"}), r.Register(2, Contact{Addr: "c"}); first != 2 || again != 2 {
		t.Fatalf("got %v, then %v", first, again)
	}
	if m, _ := r.Member(2); m.Addr != "c" || len(r.Members) != 2 {
		t.Errorf("got %+v", r.Members)
	}
}

func TestADisplacedStoreMayReturnButARetiredOneMayNot(t *testing.T) {
	r := bootstrapped()
	newcomer := r.Register(2, Contact{Addr: "a"})
	if old := r.Edit(FirstNode); !old.Dead || !old.Leaving() {
		t.Fatalf("a store whose address was taken is %+v", old)
	}
	r.Edit(FirstNode).Removed = true
	r.Register(1, Contact{Addr: "a"})
	if old := r.Edit(FirstNode); old.Dead || old.Removed || !r.Edit(newcomer).Dead {
		t.Fatalf("after its return: %+v", r.Members)
	}
	r.Retire(FirstNode)
	r.Register(1, Contact{Addr: "a"})
	if !r.Edit(FirstNode).Dead {
		t.Error("a retired store came back to life")
	}
}

func TestAForgottenIDIsNotGivenOutAgain(t *testing.T) {
	r := bootstrapped()
	last := r.Register(2, Contact{Addr: "b"})
	r.Forget(last)
	if r.Forgotten(last) {
		t.Fatal("a live node was forgotten")
	}
	r.Edit(last).Removed, r.Edit(last).Dead = true, true
	r.Forget(last)
	next := r.Register(3, Contact{Addr: "b"})
	if next <= last || !r.Forgotten(last) || r.Forgotten(next) || r.Forgotten(next+1) || r.Forgotten(0) {
		t.Errorf("after %v was forgotten and %v joined: %+v", last, next, r)
	}
}

func TestSettings(t *testing.T) {
	r := bootstrapped()
	for _, s := range r.ListSettings() {
		if err := Check(s.Name, s.Default); err != nil {
			t.Error(err)
		}
	}
	for name, value := range map[string]string{"move-rate": "32MB/s", "keep-whole": "r7, 9", "split-by-load": "false"} {
		if err := r.Set(name, value); err != nil {
			t.Error(err)
		}
	}
	for name, value := range map[string]string{"range-size": "1", "dead-after": "soon", "log-retention": "-4", "colour": "red"} {
		if err := r.Set(name, value); api.CodeOf(err) != api.Invalid {
			t.Errorf("%s=%s: %v", name, value, err)
		}
	}
	want := Settings{Replicas: 3, RangeBytes: 256 << 20, Merge: true, DeadAfter: 5 * time.Minute, ZoneDeadAfter: time.Hour, ForgetAfter: time.Hour, MoveBytesPerS: 32e6, KeepWhole: []ranges.RangeID{7, 9}, ScrubBytesPerS: 4 << 20}
	if got := r.Settings(); !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v", got)
	}
}

func TestSaveThenLoad(t *testing.T) {
	dir, r := t.TempDir(), bootstrapped().Next()
	if err := r.Save(dir); err != nil {
		t.Fatal(err)
	}
	if got, err := Load(dir); err != nil || !reflect.DeepEqual(got, r) {
		t.Errorf("got %+v, %v", got, err)
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(bootstrapped().Encode())
	f.Fuzz(func(t *testing.T, b []byte) {
		if r, err := Decode(b); err == nil {
			r.Settings()
			r.Next().Register(9, Contact{})
		}
	})
}

func TestNewsReachesAThousandNodesThroughFewRelaysWithFewReaders(t *testing.T) {
	r := Alone(1, Member{ID: FirstNode, Token: 1})
	for id := 2; id <= 1000; id++ {
		r.Register(Token(id), Contact{Addr: fmt.Sprint(id)})
	}
	for _, dead := range []ranges.NodeID{0, 16, 256, 257, 272} {
		r.Retire(dead)
		readers := map[ranges.NodeID]int{}
		for _, m := range r.Members {
			if m.Dead {
				continue
			}
			readers[r.Relay(m.ID)]++
			for relay, hops := r.Relay(m.ID), 1; relay != 0; relay, hops = r.Relay(relay), hops+1 {
				if hops > 2 || r.Edit(relay).Dead {
					t.Fatalf("the news of %v passes %v, as relay number %d", m.ID, relay, hops)
				}
			}
		}
		for relay, count := range readers {
			if count > 33 {
				t.Errorf("%v has %d readers", relay, count)
			}
		}
	}
	if relay := r.Relay(15); relay != 0 {
		t.Errorf("one of the first nodes has relay %v", relay)
	}
}
