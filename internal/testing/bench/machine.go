package bench

import (
	"fmt"
	"io"
	"runtime"

	"golang.org/x/sys/unix"
)

// A Machine is what a run on one machine had. Figures from different ones do not compare.
type Machine struct {
	Kernel    string `json:"kernel"`
	Cores     int    `json:"cores"`
	LoadCores int    `json:"load_cores"` // Those that the load had to itself.
}

func (r *rig) machine() Machine {
	m := Machine{Kernel: "unknown", Cores: runtime.NumCPU()}
	if len(r.reserved.nodesCores()) > 0 {
		m.LoadCores = r.spec.LoadCores
	}
	var name unix.Utsname
	if unix.Uname(&name) == nil {
		m.Kernel = unix.ByteSliceToString(name.Sysname[:]) + " " + unix.ByteSliceToString(name.Release[:])
	}
	return m
}

func (m Machine) print(w io.Writer) {
	if m.Cores > 0 {
		fmt.Fprintf(w, "\n%s, %d cores", m.Kernel, m.Cores)
	}
	if m.LoadCores > 0 {
		fmt.Fprintf(w, ", of which the load has %d to itself", m.LoadCores)
	}
}
