package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/drover-kv/drover/internal/base/wire"
)

// A stale address may be another cluster's by now, and whoever keeps to the first cluster that answers would write there.
// So a client compares that one with the rest of its list. See journal/bugs/client-picks-a-stranger.md.

const (
	// maxCompared bounds the answers that are asked for, since a thousand clients may start together with a long list.
	maxCompared = 4

	// A silent address is waited for so long, or less once most addresses agree.
	silenceAlone, silenceOutvoted = 500 * time.Millisecond, 100 * time.Millisecond
)

// ErrTwoClusters is the refusal of such a list.
var ErrTwoClusters = errors.New("the addresses are of two clusters")

// A Member is an address at which a node of some cluster has answered.
type Member struct {
	Addr    string
	Cluster wire.ClusterID
}

// Compare returns an error if other is in another cluster.
func (m Member) Compare(other Member) error {
	if other.Cluster == 0 || other.Cluster == m.Cluster {
		return nil
	}
	return fmt.Errorf("%w: %s is in %v, and %s in %v; list only the nodes of one", ErrTwoClusters, m.Addr, m.Cluster, other.Addr, other.Cluster)
}

// CompareList returns an error if it finds an address that is in another cluster than first.
func (d Dialer) CompareList(ctx context.Context, first Member, addrs []string, tlsConfig *tls.Config) error {
	others := slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(addrs))), func(addr string) bool { return addr == first.Addr })
	rand.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	began, answers := time.Now(), make(chan Member, len(others))
	for agree, silent := 0, 0; ; silent-- {
		for ; agree+silent < maxCompared && len(others) > 0; silent, others = silent+1, others[1:] {
			go func(addr string) { answers <- d.memberAt(ctx, addr, tlsConfig) }(others[0])
		}
		wait := silenceAlone
		if silent == 0 {
			return nil
		} else if silent <= agree {
			wait = silenceOutvoted
		}
		select {
		case other := <-answers:
			if err := first.Compare(other); err != nil {
				return err
			} else if other.Cluster != 0 {
				agree++
			}
		case <-time.After(wait - time.Since(began)):
			return nil
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// memberAt has no cluster if nothing answers there. A refusal may name one too.
func (d Dialer) memberAt(ctx context.Context, addr string, tlsConfig *tls.Config) Member {
	conn, welcome, err := d.dial(ctx, addr, tlsConfig, wire.Hello{Lane: wire.LaneClient}, "")
	if err == nil {
		conn.Close()
	}
	return Member{Addr: addr, Cluster: welcome.Cluster}
}
