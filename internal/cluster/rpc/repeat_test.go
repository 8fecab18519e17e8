package rpc

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/clock/virtual"
)

func TestARepeatWaitsForTheAnswerOfATryThatWasGivenUp(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		n := NewNode(nil)
		n.OnRepeat(map[string]Repeat{string(callCount): AnswerKept})
		var runs atomic.Int32
		Handle(n, callCount, func(ctx context.Context, _ None) (int32, error) {
			run := runs.Add(1)
			clock.Sleep(ctx, time.Second)
			return run, ctx.Err()
		})
		serve := func(ctx context.Context, s Series) string {
			r, w := httptest.NewRequestWithContext(ctx, http.MethodPost, versionPrefix+string(callCount), strings.NewReader("{}")), httptest.NewRecorder()
			r.Header.Set(tryHeader, s.header())
			n.ServeHTTP(w, r)
			return w.Body.String()
		}
		var series Series
		var first sync.WaitGroup
		defer first.Wait()
		brief, cancel := context.WithTimeout(t.Context(), patience)
		defer cancel()
		try := series.next()
		first.Go(func() { serve(brief, try) })
		time.Sleep(2 * patience)
		if got := serve(t.Context(), series.next()); got != "1" {
			t.Errorf("the repeat got %s", got)
		}
		if got := serve(t.Context(), new(Series).next()); got != "2" {
			t.Errorf("the next call got %s", got)
		}
	})
}

func TestKeptAnswersAreBounded(t *testing.T) {
	var as Answers
	large := make([]byte, keptBytes/4)
	for call := range uint64(100) {
		_, _ = as.Once(1, call, func() ([]byte, error) { return large, nil })
	}
	if len(as.byCall) > 5 || as.byCall[99] == nil {
		t.Errorf("%d are kept, and the last is %v", len(as.byCall), as.byCall[99])
	}
	as.Expire(clock.Time(2).Add(keepTime))
	if len(as.byCall) > 0 || as.bytes != 0 {
		t.Errorf("%d are left, with %d bytes", len(as.byCall), as.bytes)
	}
}
