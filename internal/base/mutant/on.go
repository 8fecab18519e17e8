//go:build mutants

package mutant

import "os"

var chosen = os.Getenv("DROVER_MUTANT")

// On reports whether $DROVER_MUTANT names this mistake.
func On(name string) bool { return name == chosen }
