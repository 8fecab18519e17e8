package store

import (
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/version"
	"github.com/drover-kv/drover/internal/disk/engine"
)

// A split that version 0.1.0 led could leave keys in a range whose size is zero, and due no scan.
func TestAnUpgradeMeasuresARangeThatWasTakenToBeEmpty(t *testing.T) {
	l := newLone(t)
	s, err := l.open()
	l.must(err)
	r := s.replicas[ranges.FirstRange]
	var batch engine.Batch
	for key := range byte(200) {
		batch.Add(engine.PutData, r.State.Home, []byte{key}, []byte("v"))
	}
	l.Write(&batch)
	s.Configure(Settings{ClusterVersion: version.V0_2})
	l.run(s, 2*time.Second)
	if size := r.State.Size; size.Keys() != 200 || size.Bytes() != 400 {
		t.Errorf("the range is said to have %d keys and %d bytes", size.Keys(), size.Bytes())
	}
}
