// Package keptbug lists the known mistakes that mutant.On can put back, and what must catch each.
package keptbug

import (
	_ "embed"
	"strings"
)

// BuildTag makes a program in which $DROVER_MUTANT chooses a mistake.
const BuildTag = "mutants"

//go:embed bugs.txt
var table string

// A Bug is a paragraph of bugs.txt. It has a Script, or Faults, or both.
type Bug struct {
	Name, Description string

	// Breaks lists promises, of which one must be reported as broken. A mistake that shows only in
	// what its script prints lists the script instead, which must then fail because its output differs.
	Breaks []string

	Script string // The simulator's script that catches it.
	Faults string // The faults under which chaos catches it, as for --faults, or "none" if the finale alone does.
}

// Env returns the environment variable that puts b back.
func (b Bug) Env() string { return "DROVER_MUTANT=" + b.Name }

// All returns the kept bugs.
func All() (bugs []Bug) {
	for paragraph := range strings.SplitSeq(strings.TrimSpace(table), "\n\n") {
		lines := strings.Split(paragraph, "\n\t")
		b := Bug{Name: lines[0]}
		for _, line := range lines[1:] {
			switch field, value, _ := strings.Cut(line, ": "); field {
			case "Breaks":
				b.Breaks = strings.Fields(value)
			case "Script":
				b.Script = value
			case "Faults":
				b.Faults = value
			default:
				b.Description = strings.TrimSpace(b.Description + " " + line)
			}
		}
		bugs = append(bugs, b)
	}
	return bugs
}
