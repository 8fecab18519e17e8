// Package numeral reads and writes numbers as Redis's commands do.
package numeral

import (
	"errors"
	"math/big"
	"strconv"
	"strings"
)

// ParseInt takes only the one way in which an integer is written.
func ParseInt(arg []byte) (int64, bool) {
	n, err := strconv.ParseInt(string(arg[:min(len(arg), 32)]), 10, 64)
	return n, err == nil && strconv.FormatInt(n, 10) == string(arg)
}

// A long double is below 2 to the power of the first, and if it is not zero, at least that of the second.
const maxExponent, minExponent = 16384, -16445

// ParseLongDouble reads a number into the 64 bits of precision, and the range, that Redis computes with.
func ParseLongDouble(text []byte) (*big.Float, bool) {
	const longest = 5 << 10
	if len(text) > longest {
		return nil, false
	}
	digits, power, _ := strings.Cut(strings.ToLower(string(text)), "e")
	if _, err := strconv.ParseFloat(string(text), 64); errors.Is(err, strconv.ErrSyntax) {
		return nil, false
	} else if strings.Trim(digits, "+-0.xp") == "" {
		return new(big.Float).SetPrec(64), true
	} else if p, _ := strconv.Atoi(power); p > 2*longest || p < -2*longest { // Package big would labour over that.
		return nil, false
	}
	n, _, err := big.ParseFloat(string(text), 10, 64, big.ToNearestEven)
	return n, err == nil && minExponent < n.MantExp(nil) && n.MantExp(nil) <= maxExponent
}

// FormatSum writes a+b without an exponent, unless that is not finite.
func FormatSum(a, b *big.Float) (text string, finite bool) {
	if a.IsInf() || b.IsInf() {
		return "", false
	}
	sum := new(big.Float).Add(a, b)
	if exponent := sum.MantExp(nil); exponent > maxExponent {
		return "", false
	} else if exponent < -64 { // No digit of it would show.
		return "0", true
	}
	text = strings.TrimSuffix(strings.TrimRight(sum.Text('f', 17), "0"), ".")
	if text == "-0" {
		text = "0"
	}
	return text, true
}
