package control

import (
	"context"
	"encoding/json"
	"time"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/cluster/api"
)

// restoringTimeout is short, because the status is needed most when the system range is in trouble.
const restoringTimeout = 250 * time.Millisecond

// restoring returns api.Status.Restoring, from this node's replica of the system range, which must lead.
func (a *Agent) restoring(ctx context.Context) string {
	ctx, cancel := context.WithTimeout(ctx, restoringTimeout)
	defer cancel()
	resp, err := coordinatorEnv{a}.Submit(ctx, &wire.Request{Op: wire.Get, Range: ranges.SystemRange, Key: []byte(api.RestoreKey)})
	var record struct {
		Backup string `json:"backup"`
	}
	if err != nil || json.Unmarshal(resp.Value, &record) != nil {
		return ""
	}
	return record.Backup
}
