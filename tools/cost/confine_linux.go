package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"syscall"

	"golang.org/x/sys/unix"
)

// runConfined runs this program on one core, where no process takes the core from another by waking. So each works until it has
// nothing left to do, and the size of a batch depends neither on the machine's speed nor on its number of cores.
// If it may, it also gives it a network of its own, without which packets cannot be counted.
func runConfined(ctx context.Context, args []string) error {
	runtime.LockOSThread() // For good: a process inherits both settings from the thread that starts it.
	var allowed, one unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		return err
	}
	for core := 0; one.Count() == 0; core++ {
		if allowed.IsSet(core) {
			one.Set(core)
		}
	}
	if err := unix.SchedSetaffinity(0, &one); err != nil {
		return err
	}
	attr, err := unix.SchedGetAttr(0, 0)
	if err != nil {
		return err
	}
	if err := unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_BATCH, Nice: attr.Nice}, 0); err != nil {
		return fmt.Errorf("enter the scheduler's batch class: %w", err)
	}
	if unix.Unshare(unix.CLONE_NEWNET) == nil {
		if err := raiseLoopback(); err != nil {
			return err
		}
		args = append([]string{"-packets"}, args...)
	} else {
		fmt.Println("Packets are not counted: a network of its own takes root.")
	}
	cmd := exec.CommandContext(ctx, "/proc/self/exe", args...)
	cmd.Stdout, cmd.Stderr = os.Stdout, os.Stderr
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) }
	return cmd.Run()
}

func raiseLoopback() error {
	socket, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer unix.Close(socket)
	request, err := unix.NewIfreq("lo")
	if err != nil {
		return err
	}
	request.SetUint16(unix.IFF_UP)
	return unix.IoctlIfreq(socket, unix.SIOCSIFFLAGS, request)
}
