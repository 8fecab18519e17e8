package e2e

import (
	"errors"
	"slices"
	"testing"

	"github.com/drover-kv/drover/internal/cluster/membership"
	"github.com/drover-kv/drover/internal/testing/localcluster"
)

func TestAClusterOfOneMovesToAnotherNodeOrUndoesAJoin(t *testing.T) {
	needsCores(t, 2)
	for leaving, name := range []string{"the old node leaves", "the new node leaves"} {
		t.Run(name, func(t *testing.T) {
			c := start(t, localcluster.Options{Nodes: 1, Peak: 2})
			_, err := c.Add(testContext(t), 1)
			check(t, err)
			l := c.load()
			gone, staying := c.Node(leaving), c.Node(1-leaving)
			c.run("drain", gone.ID().String(), "--wait")
			check(t, gone.Stop(testContext(t)))
			l.finishUnharmed()
			c.refuses("only 0 nodes would be left", "drain", staying.ID().String())

			c.run("put", "kept", "yes")
			eventually(t, func() error { // Until then a reboot puts it in doubt, as it does any node that knows of another.
				saved, err := membership.Load(staying.Dir)
				if err == nil && !slices.ContainsFunc(saved.Members, func(m membership.Member) bool { return m.Removed }) {
					return errors.New("the node has yet to save that it is alone")
				}
				return err
			})
			staying.Kill()
			check(t, staying.LoseToken())
			staying.Flags = append(staying.Flags, "--join", staying.Listen)
			c.startNodes(staying)
			c.wait()
			c.prints("yes", "get", "kept")
		})
	}
}
