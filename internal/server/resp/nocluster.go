package resp

// errNoCluster is why a node that has yet to join begins no transaction or script.
const errNoCluster = tryAgain + " this node is waiting to join a cluster"

func (s *server) joined() bool { return s.Cluster.ClusterVersion() != 0 }
