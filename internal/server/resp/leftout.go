package resp

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// leftOut lists the commands of Redis's features that Drover does not have, by the reason that a client is given.
var leftOut = map[string]string{
	"Drover has no functions; use EVAL":                       "fcall fcall_ro function",
	"Drover has no shard channels; use PUBLISH and SUBSCRIBE": "spublish ssubscribe sunsubscribe",

	"Drover has no expiry of fields":           "hgetex hsetex hexpire hpexpire hexpireat hpexpireat httl hpttl hexpiretime hpexpiretime hpersist",
	"Drover's streams have no consumer groups": "xreadgroup xack xackdel xgroup xpending xclaim xautoclaim",
	"Drover has no geospatial indexes":         "geoadd geodist geopos geosearch geohash georadius georadius_ro georadiusbymember georadiusbymember_ro geosearchstore",
	"Drover has no bitmaps or HyperLogLogs":    "setbit getbit bitcount bitpos bitop bitfield pfadd pfcount pfmerge",

	"Drover lacks this command of Redis": "acl asking bgrewriteaof bgsave bitfield_ro blmovem copy debug delex digest dump failover " +
		"hgetdel increx lastsave latency lcs lmovem lolwut memory migrate module monitor move msetex " +
		"object pfdebug pfselftest psync randomkey readonly readwrite replconf replicaof reset restore restore-asking role save sdiffcard setrange shutdown slaveof slowlog " +
		"sort sort_ro substr sunioncard swapdb sync touch vadd vcard vdim vemb vgetattr vinfo vismember vlinks vrandmember vrange vrem vsetattr vsim wait waitaof xdelex xsetid",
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

// optionsLeftOut has the options of Redis and Valkey that Drover lacks, by their commands.
var optionsLeftOut = map[string]string{
	"set": "ifne ifdeq ifdne", "hscan": "novalues", "zscan": "noscores", "zrank": "withscore", "zrevrank": "withscore",
	"zunion": "count", "zinter": "count", "zunionstore": "count", "zinterstore": "count",
	"xadd": "keepref delref acked idmp idmpauto", "xtrim": "keepref delref acked", "xread": "+ maxcount maxsize", "xinfo": "full help groups consumers",
}

// numbersLeftOut has the spellings that only Redis reads, by our errors for them.
var numbersLeftOut = map[string]*regexp.Regexp{
	"ERR value is not a valid float": regexp.MustCompile(`(?i)^[-+]?0x[\da-f.]`),
	"ERR min or max is not a float":  regexp.MustCompile(`^\(?\s+[-+.\d]`),
	"ERR invalid cursor":             regexp.MustCompile(`^[-+]\d+$`),
}

// failsForALack reports whether a command with this error may be one that Redis would have carried out.
// Such an option is mostly taken for a misplaced argument, and so gets any kind of ERR.
func failsForALack(name string, args [][]byte, text string) bool {
	if strings.HasPrefix(text, "ERR unknown ") { // A command or a subcommand.
		return true
	} else if spelling := numbersLeftOut[strings.TrimSpace(text)]; spelling != nil && slices.ContainsFunc(args, spelling.Match) {
		return true
	}
	return strings.HasPrefix(text, "ERR ") && slices.ContainsFunc(strings.Fields(optionsLeftOut[name]), func(option string) bool {
		return slices.ContainsFunc(args, func(arg []byte) bool { return is(arg, option) })
	})
}
