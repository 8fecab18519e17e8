package cli

import (
	"context"
	"fmt"
	"net"
	"slices"
	"strconv"
	"strings"

	"github.com/drover-kv/drover/internal/base/bytesize"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/cluster/api"
)

// An idFlag reads an ID as tables show it (n3) or as JSON does (3).
type idFlag[T ~uint32 | ~uint64] struct {
	id   *T
	kind string
}

func rangeFlag(id *ranges.RangeID) idFlag[ranges.RangeID] { return idFlag[ranges.RangeID]{id, "range"} }

func (f idFlag[T]) Type() string   { return f.kind }
func (f idFlag[T]) String() string { return strconv.FormatUint(uint64(*f.id), 10) }

func (f idFlag[T]) Set(text string) error {
	n, err := strconv.ParseUint(strings.TrimPrefix(text, f.kind[:1]), 10, 64)
	if err != nil || n == 0 || uint64(T(n)) != n {
		return fmt.Errorf("%q is not a %s ID, such as 3 or %s3", text, f.kind, f.kind[:1])
	}
	*f.id = T(n)
	return nil
}

// A nodeFlag names a node by its ID or by one of its addresses.
type nodeFlag struct {
	id   ranges.NodeID
	addr string
}

func (f *nodeFlag) Type() string { return "node" }

func (f *nodeFlag) String() string {
	if f.id != 0 {
		return f.id.String()
	}
	return f.addr
}

func (f *nodeFlag) Set(text string) error {
	*f = nodeFlag{}
	if _, port, err := net.SplitHostPort(text); err == nil && port != "" {
		f.addr = text
	} else if (idFlag[ranges.NodeID]{&f.id, "node"}).Set(text) != nil {
		return fmt.Errorf("%q is neither a node ID, such as 3 or n3, nor a HOST:PORT", text)
	}
	return nil
}

// among returns the node that f names. Several stores may have had the same address, as when
// a disk was replaced. The address then names the one that is neither dead nor removed, or else the newest
// that is dead, or else the newest.
func (f *nodeFlag) among(nodes []api.Node) (ranges.NodeID, error) {
	var found, dead ranges.NodeID
	for _, n := range nodes {
		if n.ID != f.id && (f.addr == "" || !slices.Contains([]string{n.Addr, n.RESP, n.HTTP}, f.addr)) {
			continue
		}
		if n.State != api.Dead && n.State != api.Removed {
			return n.ID, nil
		}
		if n.State == api.Dead {
			dead = max(dead, n.ID)
		}
		found = max(found, n.ID)
	}
	switch {
	case dead != 0:
		return dead, nil
	case found != 0:
		return found, nil
	case f.addr != "":
		return 0, fmt.Errorf("there is no node at %s: `drover status` lists them", f.addr)
	}
	return 0, fmt.Errorf("there is no node %v: `drover status` lists them", f.id)
}

// findNodes returns the IDs of the named nodes, or an error if the cluster does not list them all.
func findNodes(ctx context.Context, c api.Cluster, names ...nodeFlag) ([]ranges.NodeID, error) {
	status, err := Ask(ctx, c.Status)
	if err != nil {
		return nil, err
	}
	ids := make([]ranges.NodeID, len(names))
	for i, name := range names {
		ids[i], err = name.among(status.Nodes)
		if err != nil {
			return nil, err
		}
	}
	return ids, nil
}

// A SizeFlag is a number of bytes, written with or without a unit.
type SizeFlag int64

func (f *SizeFlag) Type() string   { return "size" }
func (f *SizeFlag) String() string { return size(int64(*f)) }

func (f *SizeFlag) Set(text string) error {
	n, err := bytesize.Parse(text)
	if err != nil {
		return err
	}
	*f = SizeFlag(n)
	return nil
}
