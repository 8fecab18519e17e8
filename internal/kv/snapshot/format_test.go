package snapshot

import (
	"bufio"
	"bytes"
	"testing"

	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/disk/engine"
)

// noPairs is a range without keys.
type noPairs struct{ engine.View }

func (noPairs) Scan(func(key, value []byte) bool) error { return nil }

// A session can keep the longest value, and those of a whole chain behind it.
func TestARecordMayBeLongerThanAnyValue(t *testing.T) {
	record := engine.Record{Name: []byte("s"), Value: make([]byte, wire.MaxValueBytes+wire.MaxChain*(wire.MaxKeptValueBytes+3))}
	var stream bytes.Buffer
	w := bufio.NewWriter(&stream)
	if err := writeSnapshot(w, []engine.Record{record}, noPairs{}); err != nil || w.Flush() != nil {
		t.Fatal(err)
	}
	got, err := (&snapshotReader{r: bufio.NewReader(&stream)}).records()
	if err != nil || !bytes.Equal(got[0].Value, record.Value) {
		t.Errorf("the record does not come back: %v", err)
	}
}
