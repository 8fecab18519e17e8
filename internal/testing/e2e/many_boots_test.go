package e2e

import (
	"fmt"
	"testing"

	"github.com/drover-kv/drover/internal/disk/identity"
	"github.com/drover-kv/drover/internal/testing/localcluster"
)

// Of the two other nodes, one runs the previous release.
func TestANodeTellsAllItsUnseenBootsToThoseThatCanReadThem(t *testing.T) {
	needsCores(t, 2)
	const unseen = 4000
	u := startUpgrade(t, 3)
	busy, witness, old := u.Node(0), u.Node(1), u.Node(2)
	u.Kill()
	busy.Binary, witness.Binary = u.current, u.current
	inDir := func(n *localcluster.Node, f func(*identity.Dir) error) {
		dir, err := identity.Open(n.Dir)
		check(t, err)
		defer dir.Close()
		check(t, f(dir))
	}

	check(t, busy.Start()) // It records where its log ends.
	eventually(t, func() error {
		if id, err := identity.Read(busy.Dir); len(id.History) < 2 {
			return fmt.Errorf("it has not booted again: %v", err)
		}
		return nil
	})
	busy.Kill()
	check(t, busy.LoseToken()) // Those boots were on another machine.
	inDir(busy, func(dir *identity.Dir) error {
		return dir.Update(func(id *identity.Identity) {
			for range unseen {
				ended, err := id.History.EndedAt(id.History[0].End)
				check(t, err)
				id.History = ended.Begin(identity.NewNonce(false))
			}
		})
	})

	id := busy.ID()
	u.startNodes(busy, witness, old)
	u.wait()
	check(t, witness.Stop(testContext(t)))
	u.run("put", "k", "v")
	inDir(witness, func(dir *identity.Dir) error {
		seen, err := dir.LoadSightings()
		if got := seen[id].Boot; got < unseen || busy.ID() != id {
			t.Errorf("the witness knows %d boots of %v, which is now %v", got, id, busy.ID())
		}
		return err
	})
}
