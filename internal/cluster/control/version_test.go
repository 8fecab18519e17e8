package control

import (
	"errors"
	"log/slog"
	"testing"

	"github.com/drover-kv/drover/internal/base/version"
)

func TestTheVersionRisesOnlyOnceItIsDurable(t *testing.T) {
	var durable version.Version
	var diskError error
	a := NewAgent(Config{Dir: t.TempDir(), Log: slog.New(slog.DiscardHandler), RecordVersion: func(v version.Version) error {
		if diskError == nil {
			durable = v
		}
		return diskError
	}})
	for i, step := range []struct {
		heard     version.Version
		diskError error
		want      version.Version
	}{
		{version.V0_1, nil, version.V0_1},
		{version.Binary, errors.New("the disk is full"), version.V0_1},
		{version.Binary, nil, version.Binary},
		{version.V0_1, nil, version.Binary},
		{version.Binary + 1, nil, version.Binary},
	} {
		diskError = step.diskError
		err := a.LearnVersion(step.heard)
		if a.ClusterVersion() != step.want || durable != step.want || (err != nil) != (step.heard > step.want) {
			t.Fatalf("step %d: the version is %v, and %v on disk, want %v; the error is %v", i, a.ClusterVersion(), durable, step.want, err)
		}
	}
}
