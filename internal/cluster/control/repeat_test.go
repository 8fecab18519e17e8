package control_test

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/cluster/api"
	"github.com/drover-kv/drover/internal/cluster/placement"
	"github.com/drover-kv/drover/internal/net/transport"
)

// post makes one try at a call between nodes, and returns the answer.
func (c *cluster) post(to ranges.NodeID, method string, series, try int, in any) string {
	c.Helper()
	body, err := json.Marshal(in)
	c.must(err)
	req, err := http.NewRequestWithContext(c.ctx, http.MethodPost, "http://"+c.ByID(to).Listen+"/control/v1/"+method, bytes.NewReader(body))
	c.must(err)
	req.Header.Set("Drover-Try", fmt.Sprintf("%x %d 0", series, try))
	resp, err := (&http.Transport{DisableKeepAlives: true, DialContext: func(ctx context.Context, _, addr string) (net.Conn, error) {
		return transport.DialControl(ctx, addr, nil)
	}}).RoundTrip(req)
	c.must(err)
	defer resp.Body.Close()
	body, err = io.ReadAll(resp.Body)
	c.must(err)
	return string(body)
}

func TestARepeatedCallGetsTheFirstAnswerAndDoesNothing(t *testing.T) {
	c := start(t, 4, 1)
	c.must(c.admin.PauseMoves(c.ctx, true))
	series := 0
	// accepted returns once the range's leader has taken the call, which it may refuse while it is new or busy.
	accepted := func(method, yes string, in func(r api.Range, series int) any) (api.Range, int) {
		for ; ; time.Sleep(20 * time.Millisecond) {
			series++
			if r := c.ranges(api.RangeQuery{})[0]; r.Leader != 0 && c.post(r.Leader, method, series, 1, in(r, series)) == yes {
				return r, series
			}
		}
	}

	begin := func(r api.Range, nonce int) any {
		return map[string]any{"Start": true, "Nonce": nonce, "Ranges": []ranges.RangeID{r.ID}}
	}
	r, nonce := accepted("checksum", "[{}]", begin)
	sum := func(nonce int) string {
		for ; ; time.Sleep(20 * time.Millisecond) {
			series++
			if got := c.post(r.Leader, "checksum", series, 1, map[string]any{"Nonce": nonce, "Ranges": []ranges.RangeID{r.ID}}); strings.Contains(got, "Sum") {
				return got
			}
		}
	}
	first := sum(nonce)
	c.post(r.Leader, "checksum", nonce, 2, begin(r, nonce))
	_, later := accepted("checksum", "[{}]", begin)
	sum(later)
	if second := sum(nonce); second != first {
		t.Errorf("the checksum was %s, and is now %s", first, second)
	}

	move := func(r api.Range, _ int) any {
		return []placement.Operation{{Kind: placement.Move, Range: r.ID, From: r.Leader, To: c.elsewhere(r).ID()}}
	}
	r, moved := accepted("execute", `[""]`, move)
	if again := c.post(r.Leader, "execute", moved, 2, move(r, moved)); again != `[""]` {
		t.Errorf("the move has begun, and its repeat got %s", again)
	}

	planner := c.await("led", func(s api.Status) bool { return s.Planner != 0 }).Planner
	if first, second := c.post(planner, "history", series+1, 1, struct{}{}), c.post(planner, "history", series+1, 2, struct{}{}); first != second {
		t.Errorf("the history had %d bytes, and then %d", len(first), len(second))
	}
}

func TestACancelOfAnEarlierMoveEndsNoLaterOne(t *testing.T) {
	c, r := startSlowMove(t)
	late := []placement.Operation{{Kind: placement.Cancel, Range: r.ID, Generation: r.Generation}}
	if got := c.post(r.Leader, "execute", 1, 1, late); got == `[""]` {
		t.Error("a cancel from before the move was accepted")
	}
	c.must(c.admin.CancelMove(c.ctx, r.ID))
}
