package resp

// noCluster is why a node that has yet to join begins no transaction or script.
const (
	noCluster    = "this node is waiting to join a cluster"
	errNoCluster = tryAgain + " " + noCluster
)

func (s *server) joined() bool { return s.Cluster.ClusterVersion() != 0 }

// withoutCluster fails cmd. It keeps its keys, so that nothing passes it on those.
func withoutCluster(cmd *command) *command {
	cmd.fail(tryAgain, noCluster)
	return cmd
}
