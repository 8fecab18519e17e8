package main

import (
	"testing"

	"github.com/drover-kv/drover/internal/routing/router/routertest"
)

func TestExampleRuns(t *testing.T) {
	if err := run(routertest.New(t, 3).Addrs(1)); err != nil {
		t.Fatal(err)
	}
}
