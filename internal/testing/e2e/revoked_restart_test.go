package e2e

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/drover-kv/drover/internal/testing/localcluster"
	"github.com/drover-kv/drover/internal/testing/localcluster/localtest"
)

func (s secured) pingAs(t *testing.T, n *localcluster.Node, holder string) error {
	db := redis.NewClient(&redis.Options{Addr: n.RESP, TLSConfig: s.as(t, holder), ReadTimeout: hangTimeout})
	defer db.Close()
	return db.Ping(testContext(t)).Err()
}

// revokeLeaverAndRemoveTheList waits in between until n has read it.
func (s secured) revokeLeaverAndRemoveTheList(t *testing.T, n *localcluster.Node) {
	for _, holder := range []string{"leaver", "stayer"} {
		s.run("certs", "client", holder, "--role", "admin", "--ca", s.AuthorityDir())
		check(t, s.pingAs(t, n, holder))
	}
	s.run("certs", "revoke", "leaver", "--ca", s.AuthorityDir())
	eventually(t, func() error {
		if s.pingAs(t, n, "leaver") == nil {
			return errors.New("the revoked certificate still works")
		}
		return nil
	})
	lists, err := filepath.Glob(filepath.Join(s.AuthorityDir(), "*", "ca.crl"))
	if len(lists) == 0 {
		t.Fatalf("there is no list: %v", err)
	}
	for _, list := range append(lists, filepath.Join(s.AuthorityDir(), "ca.crl")) {
		check(t, os.Remove(list))
	}
}

// During a change of authority, the new one's list takes the place of the old one's.
func TestARevocationOutlastsItsListAndARestart(t *testing.T) {
	needsCores(t, 2)
	s := secured{cluster: start(t, localcluster.Options{Nodes: 1, TLS: true})}
	s.revokeLeaverAndRemoveTheList(t, s.Node(0))
	for _, rotten := range []string{"revoked.json", "revoked-copy.json"} {
		check(t, s.Node(0).Stop(testContext(t)))
		check(t, os.WriteFile(filepath.Join(s.Node(0).Dir, rotten), []byte("rot"), 0o600))
		s.startNodes(s.Node(0))
		check(t, s.pingAs(t, s.Node(0), "stayer"))
		if s.pingAs(t, s.Node(0), "leaver") == nil {
			t.Fatalf("the revoked certificate works again, with a bad %s", rotten)
		}
	}

	added, err := s.Add(testContext(t), 1)
	check(t, err)
	check(t, s.pingAs(t, added[0], "stayer"))
	if s.pingAs(t, added[0], "leaver") == nil {
		t.Error("the revoked certificate works at a node that was added without the list")
	}
}

func TestANodeThatJoinsThroughAnOlderOneLearnsTheRevocations(t *testing.T) {
	needsCores(t, 2)
	old, door := localtest.OldBinary(t), ""
	s := secured{cluster: start(t, localcluster.Options{Nodes: 1, Peak: 3, TLS: true, Prepare: func(n *localcluster.Node) error {
		if n.Index == 0 {
			n.Binary, door = old, n.Listen
		} else {
			n.Flags = []string{"--join", door}
		}
		return nil
	}})}
	remembers, err := s.Add(testContext(t), 1)
	check(t, err)
	s.revokeLeaverAndRemoveTheList(t, remembers[0])
	added, err := s.Add(testContext(t), 1)
	check(t, err)
	check(t, s.pingAs(t, added[0], "stayer"))
	if s.pingAs(t, added[0], "leaver") == nil {
		t.Error("the revoked certificate works at the new node")
	}
}
