package resp

import (
	"bytes"
	"errors"

	"github.com/drover-kv/drover/internal/base/version"
	"github.com/drover-kv/drover/internal/base/wire"
)

// This file keeps what release 0.2.0 did working until the cluster's upgrade is finished. The next release deletes it.

var errNoCluster = errors.New("this node is waiting to join a cluster")

// unfinishedUpgrade returns why there can be no transactions yet, or nil.
func (s *server) unfinishedUpgrade() error {
	return s.lacks(version.Transactions, "a transaction or a script")
}

// lacks is version.Require, for a node that may know no version. That must not take its cluster for an old one.
func (s *server) lacks(gate version.Version, feature string) error {
	if cluster := s.Cluster.ClusterVersion(); cluster != 0 {
		return cluster.Require(gate, feature)
	}
	return errNoCluster
}

// refusingFor returns the refusal of a command for that reason, with kind as its first word unless it is worth sending again.
func refusingFor(kind string, why error) *command {
	if why == errNoCluster {
		kind = tryAgain
	}
	return refusing(kind + " " + why.Error())
}

// incrementScripts are the two forms of the script of django-redis's incr, without white space, and the flags of the Increment that each stands for.
var incrementScripts = map[string]wire.Flags{
	"returnredis.call('INCRBY',KEYS[1],ARGV[1])": 0,
	"localexists=redis.call('EXISTS',KEYS[1])if(exists==1)thenreturnredis.call('INCRBY',KEYS[1],ARGV[1])elsereturnfalseend": wire.IfPresent,
}

// withoutTransactions returns what becomes of a command on several keys, or of a program. The first goes key by key.
func withoutTransactions(cmd *command, why error) *command {
	if why == errNoCluster {
		cmd.fail(tryAgain, why.Error()) // It keeps its keys, so that nothing passes it on those.
		return cmd
	} else if len(cmd.parts) > 1 {
		return cmd
	} else if cmd.shape != ofProgram {
		return refusing("ERR " + why.Error())
	}
	if args := cmd.atom.call.args; cmd.atom.call.verb.name == "eval" && len(args) == 4 && is(args[1], "1") {
		if flags, known := incrementScripts[string(bytes.Join(bytes.Fields(args[0]), nil))]; known {
			return adding(+1)(nil, args[2:]).withOptions(wire.Options{Flags: flags})
		}
	}
	return refusing("ERR " + why.Error())
}
