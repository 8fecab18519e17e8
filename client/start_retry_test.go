package client_test

import (
	"runtime"
	"testing"

	"github.com/drover-kv/drover/client"
	"github.com/drover-kv/drover/internal/routing/router/routertest"
)

// A call to a closed Client fails before Start returns, as one to an overloaded Client does.
func TestACallbackThatStartsAgainDoesNotGrowItsStack(t *testing.T) {
	db, err := client.Dial(t.Context(), routertest.New(t, 3).Addrs(1))
	if err != nil {
		t.Fatal(err)
	}
	db.Close()
	frames, tries := make(chan int, 1), 0
	var again func(client.Result, error)
	again = func(client.Result, error) {
		tries++
		if tries < 20_000 {
			db.Start(client.Get([]byte("k")), 0, again)
		} else {
			frames <- runtime.Callers(0, make([]uintptr, 20_000))
		}
	}
	again(client.Result{}, nil)
	if depth := <-frames; depth == 20_000 {
		t.Errorf("the stack is at least %d calls deep", depth)
	}
}
