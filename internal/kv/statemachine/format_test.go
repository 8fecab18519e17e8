package statemachine

import (
	"encoding/hex"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/wire"
)

// These bytes are in every node's log and engine, and pass between nodes.
func TestTheFormatOnDiskIsPinned(t *testing.T) {
	s, add := newState(), incr(7, 1)
	write(s, Values{"n": {}}, time.Second, add)
	write(s, Values{"n": {}}, 0, link(2, 1))
	put := wire.Request{Op: wire.Put, Key: []byte("k"), Value: []byte("v"), ID: add.ID}
	for _, c := range []struct {
		what any
		want string
	}{
		{encode(time.Second, []*wire.Request{&put}, nil), "01d00f78030700000000000000010000016b01760000"},
		{encode(0, []*wire.Request{&add}, nil), "020078090700000000000000010000016e000002"},
		{encode(0, []*wire.Request{&add}, Values{"n": {}}), "070078490700000000000000010000016e01310002"},
		{Split{Generation: 1, FirstID: 10, Elapsed: time.Second, Keys: []string{"m"}}.Encode(), "03010ad00f016d"},
		{Measured{End: "z", Bytes: 2, Keys: 3}.Encode(), "04017a04060000"},
		{Checksum{Nonce: 9}.Encode(), "0509"},
		{MoveStep{Step: 1, Desc: s.Desc, Reason: "r"}.Encode(), "06010200000103010100020200030300040000000172"},
		{s.Records(), "[{64 020000010301010002020003030004000000} {70 010101d20f00000000000804800400} {730000000000000007 02d20f00020002}]"},
	} {
		if got := fmt.Sprintf("%x", c.what); got != c.want {
			t.Errorf("a format has changed, which only a new cluster version allows (see package version):\n got %s\nwant %s", got, c.want)
		}
	}
}

// Earlier versions left writes with an age in their logs.
func TestAnEntryWithAnAgeIsRead(t *testing.T) {
	entry, _ := hex.DecodeString("01d00f78030700000000000000010004016b01760000")
	writes, _ := DecodeWrites(entry)
	if all := slices.Collect(writes.All()); len(all) != 1 || all[0].Age != 2*time.Millisecond || all[0].Stamp != 0 || string(all[0].Key) != "k" {
		t.Errorf("it holds %+v", all)
	}
}
