package control

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"strings"
	"sync"

	"github.com/drover-kv/drover/internal/cluster/coordinator"
)

// SomeOf returns all of a short list of addresses, and a random few of a long one. Some join lists name every member, and
// nodes that start together would then all dial each other.
func SomeOf(addrs []string) []string {
	if len(addrs) <= randomPeers {
		return addrs
	}
	addrs = slices.Clone(addrs)
	rand.Shuffle(len(addrs), func(i, j int) { addrs[i], addrs[j] = addrs[j], addrs[i] })
	return addrs[:randomPeers]
}

// A listed is one address that an entry of the join list stands for, and what it has answered.
type listed struct {
	host, addr string // The entry's host, which may be a name, and one of its addresses.
	hello      coordinator.Hello
	err        error
	self       bool
}

// A roll is what all the addresses of a join list have answered, in the list's order.
type roll []listed

// callRoll greets every address of each entry. It looks names up each time, since the nodes behind one come and go.
func (a *Agent) callRoll(ctx context.Context, entries []string) roll {
	rolls := make([]roll, len(entries))
	var calls sync.WaitGroup
	for i, entry := range entries {
		calls.Go(func() { rolls[i] = a.greetEntry(ctx, entry) })
	}
	calls.Wait()
	return slices.Concat(rolls...)
}

func (a *Agent) greetEntry(ctx context.Context, entry string) roll {
	host, port, _ := net.SplitHostPort(entry)
	if entry == a.cfg.Contact.Addr {
		return roll{{host: host, addr: entry, self: true}}
	}
	var ips []netip.Addr
	if a.cfg.LookUp != nil {
		lookup, cancel := context.WithTimeout(ctx, joinTimeout)
		ips, _ = a.cfg.LookUp(lookup, host) // Dialing the entry itself gives the reason.
		cancel()
	}
	if len(ips) == 0 {
		return roll{a.greet(ctx, host, entry)}
	}
	slices.SortFunc(ips, netip.Addr.Compare)
	r := make(roll, len(ips))
	var calls sync.WaitGroup
	for i, ip := range ips {
		calls.Go(func() { r[i] = a.greet(ctx, host, net.JoinHostPort(ip.Unmap().String(), port)) })
	}
	calls.Wait()
	// A name may have both IPv4 and IPv6 addresses for nodes that listen on only one kind.
	var families [2]roll
	for i, ip := range ips {
		family := &families[ip.Unmap().BitLen()/128]
		*family = append(*family, r[i])
	}
	used := slices.DeleteFunc(families[:], func(f roll) bool { return !slices.ContainsFunc(f, listed.answered) })
	if len(used) == 0 {
		return r
	}
	return slices.Concat(used...)
}

func (a *Agent) greet(ctx context.Context, host, addr string) listed {
	h, err := a.helloAt(ctx, addr)
	return listed{host: host, addr: addr, hello: h, err: err, self: err == nil && h.Run == a.run}
}

func (l listed) answered() bool { return l.err == nil }

// waits reports whether another node is there that has never been in a cluster, and knows of none.
func (l listed) waits() bool {
	h := l.hello
	return l.answered() && h.Token != 0 && h.Cluster == 0 && !h.Rejoins && !h.Bootstrapping && h.Sought == nil
}

func (l listed) String() string {
	name, h := l.addr, l.hello
	if !strings.Contains(name, l.host) {
		name += " (" + l.host + ")"
	}
	switch {
	case l.self:
		return name + " is this node"
	case l.err != nil && strings.HasPrefix(l.err.Error(), l.addr):
		return name + strings.TrimPrefix(l.err.Error(), l.addr)
	case l.err != nil:
		return name + ": " + l.err.Error()
	case h.Node != 0:
		return fmt.Sprintf("%s already belongs to cluster %v", name, h.Cluster)
	case h.Cluster != 0 || h.Rejoins:
		return name + " already has the files of a cluster, and waits to join it again"
	case h.Sought != nil:
		return fmt.Sprintf("%s is looked for by %v", name, h.Sought)
	case h.Bootstrapping:
		return name + " is bootstrapping a cluster"
	case h.Token == 0:
		return name + " is still starting"
	}
	return name + " has no cluster"
}

func (r roll) String() string {
	texts := make([]string, len(r))
	for i, l := range r {
		texts[i] = l.String()
	}
	return strings.Join(texts, "; ")
}

// others leaves out this node.
func (r roll) others() roll {
	return slices.DeleteFunc(slices.Clone(r), func(l listed) bool { return l.self })
}

// objections returns the addresses that keep a new cluster from being founded.
func (r roll) objections() roll { return slices.DeleteFunc(r.others(), listed.waits) }

// unsure reports whether an address has yet to say if it has a cluster.
func (r roll) unsure() bool {
	return slices.ContainsFunc(r.others(), func(l listed) bool { return l.hello.Token == 0 })
}
