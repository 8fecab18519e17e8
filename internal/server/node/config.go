package node

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"syscall"

	"github.com/drover-kv/drover/internal/cluster/membership"
	"github.com/drover-kv/drover/internal/disk/engine"
	"github.com/drover-kv/drover/internal/net/certs"
)

// minMemory is the least in which the caches and queues leave room to work.
const minMemory = 128 << 20

// Config is a node's flags.
type Config struct {
	Dir      string
	TokenDir string // Empty for the usual places. See identity.OpenTokenDir.
	Listen   string // For nodes, native clients and the command line.
	RESP     string // For Redis clients; empty for none.
	HTTP     string // Empty for none.

	Advertise string   // How others reach Listen; empty if that is how.
	Join      []string // Other nodes' advertised addresses. May include this one's.
	Zone      string
	Version   string // This program's.

	Layout  engine.Layout // Of a new directory's data.
	Convert bool          // Data in Pebble's layout becomes shelves.

	Memory     int64          // Bytes.
	Keys       *certs.Keyring // Nil for no TLS.
	Insecure   bool           // Allows addresses beyond loopback without TLS.
	BackupURLs []string       // The places within which backups may be; empty for anywhere.
	Log        *slog.Logger
	LogQueue   *LogQueue // What Log writes to, if that is one.

	Platform Platform
}

func (c Config) validate() error {
	if c.Memory < minMemory {
		return fmt.Errorf("--memory must be at least %d MiB", minMemory>>20)
	}
	if err := checkMemory(c.Memory, machineMemory()); err != nil {
		return err
	}
	for _, addr := range c.Join {
		if _, _, err := net.SplitHostPort(addr); err != nil {
			return fmt.Errorf("--join %q is not HOST:PORT", addr)
		}
	}
	if _, _, err := net.SplitHostPort(c.Advertise); err != nil && c.Advertise != "" {
		return fmt.Errorf("--advertise %q is not HOST:PORT", c.Advertise)
	}
	members, _ := membership.Load(c.Dir) // Without a list, no name is excused.
	if err := membership.CheckZoneName(c.Zone, members); err != nil {
		return err
	}
	if _, err := c.backupPlaces(); err != nil {
		return err
	}
	return checkKeys(c.Keys)
}

// ports are a node's listeners. Those not asked for are nil.
type ports struct {
	native, resp, http net.Listener
	advertised         string
}

func (c Config) bind() (p ports, err error) {
	defer func() {
		if err != nil {
			p.close()
		}
	}()
	p.native, err = c.listen("--listen", c.Listen)
	if err != nil {
		return p, err
	}
	p.advertised = cmp.Or(c.Advertise, p.native.Addr().String())
	if host, _, _ := net.SplitHostPort(p.advertised); host == "" || net.ParseIP(host).IsUnspecified() {
		return p, fmt.Errorf("other nodes cannot dial %s; give --advertise with this machine's own address", cmp.Or(c.Advertise, c.Listen))
	}
	if c.RESP != "" {
		p.resp, err = c.listen("--resp", c.RESP)
		if err != nil {
			return p, err
		}
	}
	if c.HTTP != "" {
		p.http, err = c.listen("--http", c.HTTP)
	}
	return p, err
}

func (c Config) listen(flag, addr string) (net.Listener, error) {
	resolved, err := net.ResolveTCPAddr("tcp", addr)
	if err != nil || addr == "" {
		return nil, fmt.Errorf("%s %q is not a HOST:PORT of this machine", flag, addr)
	}
	if !resolved.IP.IsLoopback() && c.Keys == nil && !c.Insecure {
		return nil, fmt.Errorf("%s %s can be reached from other machines; give --certs, or --insecure to let anyone there in", flag, addr)
	}
	l, err := net.Listen("tcp", resolved.String())
	if errors.Is(err, syscall.EADDRINUSE) {
		return nil, fmt.Errorf("%s %s is already in use; stop what holds it, or choose another port", flag, addr)
	} else if err != nil {
		return nil, fmt.Errorf("%s: %w", flag, err)
	}
	return l, nil
}

func (p ports) close() {
	for _, l := range []net.Listener{p.native, p.resp, p.http} {
		if l != nil {
			l.Close()
		}
	}
}

// public returns how others reach a listener: one that takes every address is
// found at the advertised host.
func (p ports) public(l net.Listener) string {
	if l == nil {
		return ""
	}
	host, port, _ := net.SplitHostPort(l.Addr().String())
	if net.ParseIP(host).IsUnspecified() {
		host, _, _ = net.SplitHostPort(p.advertised)
	}
	return net.JoinHostPort(host, port)
}
