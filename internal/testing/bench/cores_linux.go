package bench

import (
	"errors"
	"fmt"
	"os"
	"strconv"

	"golang.org/x/sys/unix"
)

// A coreDivision gives some cores to the nodes, and leaves the rest to this process.
type coreDivision struct {
	all     unix.CPUSet
	nodes   []int // Their cores.
	perNode int
}

// reserveCores keeps so many cores for this process, and has the nodes share all others.
func reserveCores(count int) (*coreDivision, error) {
	d := new(coreDivision)
	if err := unix.SchedGetaffinity(0, &d.all); err != nil || count == 0 {
		return d, err
	}
	if count < 0 || count >= d.all.Count() {
		return nil, fmt.Errorf("the load cannot have %d of %d cores to itself", count, d.all.Count())
	}
	d.giveFirst(d.all.Count() - count)
	return d, nil
}

// divideCores gives each node cores of its own, about half of them in all. If there are too few, nodes share them.
func divideCores(nodes int) (*coreDivision, error) {
	d := new(coreDivision)
	if err := unix.SchedGetaffinity(0, &d.all); err != nil || d.all.Count() < 2 {
		return d, err
	}
	half := (d.all.Count() + 1) / 2
	d.perNode = max(1, half/nodes)
	d.giveFirst(min(half, nodes*d.perNode))
	return d, nil
}

func (d *coreDivision) giveFirst(count int) {
	for core := 0; len(d.nodes) < count; core++ {
		if d.all.IsSet(core) {
			d.nodes = append(d.nodes, core)
		}
	}
}

func (d *coreDivision) nodesCores() []int { return d.nodes }

// leaveNodesCores confines this process to the other cores, until undo is called.
func (d *coreDivision) leaveNodesCores() error { return d.leave(d.nodes) }

func (d *coreDivision) leave(cores []int) error {
	ours := d.all
	for _, core := range cores {
		ours.Clear(core)
	}
	return confine(os.Getpid(), &ours)
}

// squeeze confines the processes to a core for every five of them, and this process to all the others.
func (d *coreDivision) squeeze(pids []int) error {
	if len(d.nodes) == 0 {
		return nil
	}
	var few unix.CPUSet
	cores := d.nodes[:min((len(pids)+4)/5, len(d.nodes))]
	for _, core := range cores {
		few.Set(core)
	}
	err := d.leave(cores)
	for _, pid := range pids {
		err = errors.Join(err, confine(pid, &few))
	}
	return err
}

// give confines the process of the node with the given index.
func (d *coreDivision) give(index, pid int) error {
	if len(d.nodes) == 0 {
		return nil
	}
	var cores unix.CPUSet
	for i := range d.perNode {
		cores.Set(d.nodes[(index*d.perNode+i)%len(d.nodes)])
	}
	return confine(pid, &cores)
}

func (d *coreDivision) undo() { _ = confine(os.Getpid(), &d.all) } // At worst the read-back is slower.

// confine sets the cores of every thread. Later threads inherit them.
func confine(pid int, cores *unix.CPUSet) error {
	threads, err := os.ReadDir(fmt.Sprintf("/proc/%d/task", pid))
	for _, thread := range threads {
		id, _ := strconv.Atoi(thread.Name())
		if err := unix.SchedSetaffinity(id, cores); err != nil && err != unix.ESRCH {
			return fmt.Errorf("confine process %d to some cores: %w", pid, err)
		}
	}
	return err
}
