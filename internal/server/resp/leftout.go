package resp

import (
	"fmt"
	"strings"
)

// leftOut lists the commands of Redis's features that Drover does not have, by the reason that a client is given.
var leftOut = map[string]string{
	"Drover has no functions; use EVAL":   "fcall fcall_ro function",
	"Drover has no publish and subscribe": "publish subscribe unsubscribe psubscribe punsubscribe spublish ssubscribe sunsubscribe pubsub",

	"Drover stores only strings, and has no hashes": "hset hsetnx hmset hget hmget hgetall hdel hexists hincrby hincrbyfloat hkeys hvals hlen hstrlen hscan hrandfield " +
		"hgetdel hgetex hsetex hexpire hpexpire httl hpttl hpersist",
	"Drover stores only strings, and has no lists": "lpush rpush lpushx rpushx lpop rpop lmpop blpop brpop blmpop lmove blmove rpoplpush brpoplpush " +
		"lrange llen lindex linsert lpos lrem lset ltrim sort",
	"Drover stores only strings, and has no sets": "sadd srem smembers sismember smismember scard spop srandmember smove sscan " +
		"sdiff sdiffstore sinter sintercard sinterstore sunion sunionstore",
	"Drover stores only strings, and has no sorted sets": "zadd zrem zcard zcount zincrby zscore zmscore zrank zrevrank zscan zpopmin zpopmax bzpopmin bzpopmax " +
		"zrange zrevrange zrangebyscore zrevrangebyscore zrangebylex zremrangebyscore zremrangebyrank zremrangebylex " +
		"zunion zunionstore zinter zinterstore zdiff geoadd geodist geopos geosearch",
	"Drover stores only strings, and has no streams":                 "xadd xread xreadgroup xrange xrevrange xlen xack xdel xtrim xgroup xinfo xpending xclaim xautoclaim",
	"Drover stores only strings, and has no bitmaps or HyperLogLogs": "setbit getbit bitcount bitpos bitop bitfield pfadd pfcount pfmerge",

	"Drover lacks this command of Redis": "acl asking bgrewriteaof bgsave bitfield_ro blmovem bzmpop copy debug delex digest dump failover geohash georadius georadius_ro " +
		"georadiusbymember georadiusbymember_ro geosearchstore hexpireat hexpiretime hpexpireat hpexpiretime increx lastsave latency lcs lmovem lolwut memory migrate module monitor move msetex " +
		"object pfdebug pfselftest psync randomkey readonly readwrite replconf replicaof reset restore restore-asking role save sdiffcard setrange shutdown slaveof slowlog " +
		"sort_ro substr sunioncard swapdb sync touch vadd vcard vdim vemb vgetattr vinfo vismember vlinks vrandmember vrange vrem vsetattr vsim wait waitaof xackdel xdelex xsetid " +
		"zdiffstore zintercard zlexcount zmpop zrandmember zrangestore zrevrangebylex",
}

var whyLeftOut = func() map[string]string {
	reasons := map[string]string{}
	for reason, names := range leftOut {
		for name := range strings.FieldsSeq(names) {
			reasons[name] = ": " + reason
		}
	}
	return reasons
}()

// unknownCommand begins as Redis's error does, since libraries look for those words to fall back on another command.
func unknownCommand(name string) string {
	return fmt.Sprintf("ERR unknown command '%s'%s", name, whyLeftOut[name])
}

// isLeftOut reports whether Redis has a command of this name, which Drover lacks. Those of its modules have a dot.
func isLeftOut(name string) bool { return whyLeftOut[name] != "" || strings.Contains(name, ".") }
