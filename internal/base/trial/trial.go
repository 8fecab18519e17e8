// Package trial has the switches of a measurement. It is for no release.
package trial

import (
	"os"
	"strings"
	"time"
)

var given = os.Getenv("DROVER_TRIAL")

// On reports whether a switch was given.
func On(name string) bool { return strings.Contains(given, name) }

// Arm returns which of four settings this second has, in all processes alike.
func Arm() int { u := time.Now().Unix(); return int((u + u/4*(u/4+1)/2) % 4) }
