package e2e

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/drover-kv/drover/client"
	"github.com/drover-kv/drover/internal/testing/localcluster"
)

// The other cluster may be the first to answer, or the last.
func TestClientsAndCommandsRefuseAListWithTwoClusters(t *testing.T) {
	needsCores(t, 2)
	ours := start(t, localcluster.Options{})
	theirs := ours.another(localcluster.Options{Nodes: 1})
	for place := range 3 {
		addrs := slices.Insert(ours.Addrs()[:2], place, theirs.Node(0).Listen)
		// On a crowded machine an answer can come too late to be compared.
		eventually(t, func() error {
			db, err := client.Dial(testContext(t), addrs)
			if err == nil {
				db.Close()
			}
			return namesTwoClusters(err)
		})
		for _, command := range [][]string{{"get", "k"}, {"status"}, {"moves", "pause"}, {"backup", "--to", "file://" + t.TempDir()}} {
			eventually(t, func() error {
				_, err := ours.Run(testContext(t), append(command, "--addr", strings.Join(addrs, ","))...)
				return namesTwoClusters(err)
			})
		}
	}
}

func namesTwoClusters(err error) error {
	if err == nil || !strings.Contains(err.Error(), "the addresses are of two clusters") {
		return fmt.Errorf("it ended with %v", err)
	}
	return nil
}
