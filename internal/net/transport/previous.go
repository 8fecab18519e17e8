package transport

import (
	"math"

	"github.com/drover-kv/drover/internal/base/version"
	"github.com/drover-kv/drover/internal/base/wire"
)

// Version 0.2.0 does not say its revision, and early builds that cannot work with it have the same number. Only
// the release takes part in the exchange of whole histories, and so that tells it from them. This file goes with version.Previous.

// dialersVersions returns the versions of a node that has sent hello.
func dialersVersions(hello wire.Hello) wire.Versions {
	return released(hello.Versions, hello.Awaits != 0)
}

// provokeAsks makes a hello one that the release answers with Welcome.Asks, for as long as the peer may run it.
func provokeAsks(hello *wire.Hello) {
	if hello.Versions.Cluster != 0 && hello.Versions.Cluster <= version.V0_2 {
		hello.Offers = math.MaxUint32
	}
}

func released(v wire.Versions, knowsWholeHistories bool) wire.Versions {
	if v.Binary == version.V0_2 && knowsWholeHistories {
		v.Revision = version.PreviousFormats
	}
	return v
}
