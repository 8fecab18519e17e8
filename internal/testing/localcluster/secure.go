package localcluster

import (
	"context"
	"errors"
	"io/fs"
	"net"
	"net/http"
	"path/filepath"

	"github.com/drover-kv/drover/internal/cluster/api"
	"github.com/drover-kv/drover/internal/net/certs"
	"github.com/drover-kv/drover/internal/net/transport"
)

// secure issues one certificate for all the nodes, and one for an admin.
func (c *Cluster) secure() error {
	ca, err := certs.NewAuthority(c.AuthorityDir())
	if errors.Is(err, fs.ErrExist) {
		ca, err = certs.OpenAuthority(c.AuthorityDir())
	}
	if err != nil {
		return err
	}
	c.nodeCerts, err = ca.Issue("node", certs.Node, nil, certs.Lifetime)
	if err != nil {
		return err
	}
	c.adminCerts, err = ca.Issue("admin", certs.Admin, nil, certs.Lifetime)
	if err != nil {
		return err
	}
	c.keys, err = certs.Open(c.adminCerts, nil)
	return err
}

// AuthorityDir returns where a cluster with TLS keeps its certificates.
func (c *Cluster) AuthorityDir() string { return filepath.Join(c.opts.Dir, "certs") }

// AdminCerts returns an admin's --certs, which is empty without TLS.
func (c *Cluster) AdminCerts() string { return c.adminCerts }

// Keys returns an admin's keys, which are nil without TLS.
func (c *Cluster) Keys() *certs.Keyring { return c.keys }

// Admin returns a client of the nodes laid out so far.
func (c *Cluster) Admin() *api.Client {
	return api.NewClient(c.Addrs(), func(ctx context.Context, addr string) (net.Conn, error) {
		return transport.DialControl(ctx, addr, c.keys.Dialing())
	})
}

// URL returns the address of the node's dashboard.
func (n *Node) URL() string {
	if n.cluster.keys != nil {
		return "https://" + n.HTTP
	}
	return "http://" + n.HTTP
}

// Get asks for a path of the node's HTTP port, as an admin.
func (n *Node) Get(ctx context.Context, path string) (*http.Response, error) {
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, n.URL()+path, nil)
	if err != nil {
		return nil, err
	}
	return (&http.Transport{DisableKeepAlives: true, TLSClientConfig: n.cluster.keys.Dialing()}).RoundTrip(req)
}
