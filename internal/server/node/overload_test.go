package node

import (
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/net/admission"
)

func TestTheStatusNamesAnOverloadOnlyWhileItLasts(t *testing.T) {
	o, credit := newOverload(prometheus.NewRegistry()), [admission.Kinds]float64{1, 1, 1}
	o.note(wire.StorageIsBehind, 0)
	if got := o.warning(credit, refusalShownFor-1); !strings.HasSuffix(got, string(wire.StorageIsBehind)) {
		t.Errorf("after a refusal, the warning is %q", got)
	}
	if got := o.warning(credit, refusalShownFor); got != "" {
		t.Errorf("later it is %q", got)
	}
	credit[admission.LargeWrites] = 0.25
	if got := o.warning(credit, refusalShownFor); !strings.HasSuffix(got, "most large writes are late") {
		t.Errorf("with little credit it is %q", got)
	}
}
