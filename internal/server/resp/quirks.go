package resp

import (
	"bytes"
	"regexp"
	"strings"

	"github.com/drover-kv/drover/internal/server/numeral"
)

// This file and phpexec.go have all that depends on which library a client is. Two libraries would turn
// an ordinary error of one command into a wrong result, so they get an error that they must raise.
// Other libraries take that for a broken connection, and send a whole pipeline again. So it goes only to a command that is spelled
// as theirs, and is alone on its connection. TestNoReplyToAPipelineOrToAProgramsOwnScriptIsUnusual checks that.

// A quirk says whose command one may be.
type quirk uint8

const (
	// After an error of the script of its incr, django-redis goes on with GET and SET, which lose
	// concurrent increments. See journal/bugs/redis-libraries-miscount.md.
	ofDjango quirk = 1 << iota

	// phpredis 5 takes an error of SCAN for the end of the scan, and leaves most of it
	// as the reply to the next command. See journal/bugs/phpredis-scan-shifts-replies.md.
	ofPhpredis

	// An EXEC that is alone. See phpexec.go.
	execOfPhpredis

	// A MULTI in capitals. No greeting rules it out, since its transaction gets only replies that Redis gives too. See conn.spoil.
	multiOfPhpredis
)

// scanCursorAt has the commands whose errors phpredis misreads, and which argument is their cursor.
var scanCursorAt = map[string]int{"SCAN": 1, "HSCAN": 2, "SSCAN": 2, "ZSCAN": 2}

// quirkOfName is for a command of which only the name is known, as it was spelled.
func quirkOfName(name []byte) quirk {
	switch {
	case string(name) == "EVAL":
		return ofDjango
	case string(name) == "EXEC":
		return execOfPhpredis
	case string(name) == "MULTI":
		return multiOfPhpredis
	case bytes.HasSuffix(name, []byte("SCAN")) && scanCursorAt[string(name)] > 0: // The suffix spares other commands the map.
		return ofPhpredis
	}
	return 0
}

// quirkOf takes a command as it was spelled.
func quirkOf(args [][]byte) quirk {
	switch q := quirkOfName(args[0]); {
	case q == ofDjango && len(args) > 1 && isScriptOfDjango(args[1]), q == ofPhpredis && isScanOfPhpredis(args), q == execOfPhpredis, q == multiOfPhpredis:
		return q
	}
	return 0
}

// isScriptOfDjango reports whether a script is one of the two of incr, indented as within a method of Python's. django-valkey has "server" for "redis".
var isScriptOfDjango = func() func(source []byte) bool {
	const increment = "return redis.call('INCRBY', KEYS[1], ARGV[1])"
	const ifPresent = "local exists = redis.call('EXISTS', KEYS[1]) if (exists == 1) then " + increment + " else return false end"
	either := strings.NewReplacer(" ", `\s+`, "redis", "(redis|server)").Replace(regexp.QuoteMeta(increment) + "|" + regexp.QuoteMeta(ifPresent))
	return regexp.MustCompile(`^\n {8,}(` + either + `)\s*$`).Match
}()

// isScanOfPhpredis reports whether a scan has a cursor, and options as phpredis writes them. Most others put MATCH before COUNT.
func isScanOfPhpredis(args [][]byte) bool {
	atLeast := func(least int64, arg []byte) bool {
		n, ok := numeral.ParseInt(arg)
		return ok && n >= least
	}
	at := scanCursorAt[string(args[0])]
	if len(args) <= at || !atLeast(0, args[at]) {
		return false
	}
	options := args[at+1:]
	for _, name := range [...]string{"COUNT", "MATCH", "TYPE"} {
		if len(options) >= 2 && string(options[0]) == name && (name != "COUNT" || atLeast(1, options[1])) {
			options = options[2:]
		}
	}
	return len(options) == 0
}

// ruledOutBy returns the libraries that never send a command. phpredis greets in no way, though serverVersion sends a bare HELLO, and django-redis uses redis-py or a fork of it.
func ruledOutBy(v *verb, args [][]byte) quirk {
	const phpredis = ofPhpredis | execOfPhpredis
	switch {
	case v.name == "hello" && len(args) > 0, v.name == "command":
		return phpredis
	case v.name != "client" || len(args) != 3 || !is(args[1], "LIB-NAME"):
		return 0
	case bytes.Contains(args[2], []byte("-py")):
		return phpredis
	}
	return phpredis | ofDjango
}

// appendError appends an error reply to a command of this kind.
func (q quirk) appendError(b []byte, text string) []byte {
	// A line without a type is no reply of the protocol's, so both libraries raise it and do not send the command again.
	untyped := func(b []byte) []byte { return append(b, appendError(nil, text)[1:]...) }
	switch {
	case q == ofDjango && (strings.HasPrefix(text, tryAgain) || strings.HasPrefix(text, unknown)):
		return untyped(b)
	case q == execOfPhpredis && surprisesPhpredis(text):
		return appendError(b, repeatedForPhpredis(text))
	case q == ofPhpredis && !strings.HasPrefix(text, "NOAUTH"): // It throws only for an error among the keys.
		return untyped(appendArray(appendCursor(b, 1), 1))
	}
	return appendError(b, text)
}
