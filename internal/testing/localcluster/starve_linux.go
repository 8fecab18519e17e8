package localcluster

import (
	"errors"
	"fmt"
	"math"
	"os"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

// sleepExactly avoids Go's timers, which round up to a millisecond.
func sleepExactly(d time.Duration) {
	for left := unix.NsecToTimespec(int64(d)); unix.Nanosleep(&left, &left) == unix.EINTR; {
	}
}

// LosePackets has the kernel drop a share of the packets, in both directions, of the
// connections that the node now has with other nodes and with this process. Zero ends that.
// It puts a filter on the sockets at both ends, which needs no privileges.
func (n *Node) LosePackets(share float64) error {
	ours := map[[2]int]bool{}
	err := eachConnection(n.PID(), func(fd, local, remote int) error {
		ours[[2]int{local, remote}] = true
		return dropShare(fd, share)
	})
	pids := []int{os.Getpid()}
	for _, other := range n.cluster.Nodes() {
		if other != n && other.Running() {
			pids = append(pids, other.PID())
		}
	}
	for _, pid := range pids {
		err = errors.Join(err, eachConnection(pid, func(fd, local, remote int) error {
			if ours[[2]int{remote, local}] {
				return dropShare(fd, share)
			}
			return nil
		}))
	}
	return err
}

// eachConnection visits a copy of each of a process's connected sockets, with its two ports.
func eachConnection(pid int, visit func(fd, local, remote int) error) error {
	process, err := unix.PidfdOpen(pid, 0)
	if err != nil {
		return fmt.Errorf("open process %d: %w", pid, err)
	}
	defer unix.Close(process)
	dir := fmt.Sprintf("/proc/%d/fd/", pid)
	entries, err := os.ReadDir(dir)
	for _, entry := range entries {
		if info, gone := os.Stat(dir + entry.Name()); gone != nil || info.Mode().Type() != os.ModeSocket {
			continue
		}
		theirs, _ := strconv.Atoi(entry.Name())
		fd, failed := unix.PidfdGetfd(process, theirs, 0)
		if failed == unix.EBADF {
			continue // It has just been closed.
		} else if failed != nil {
			return fmt.Errorf("reach the sockets of process %d: %w", pid, failed)
		}
		if local, remote := portOf(unix.Getsockname(fd)), portOf(unix.Getpeername(fd)); remote != 0 {
			err = errors.Join(err, visit(fd, local, remote))
		}
		unix.Close(fd)
	}
	return err
}

func portOf(addr unix.Sockaddr, _ error) int {
	switch addr := addr.(type) {
	case *unix.SockaddrInet4:
		return addr.Port
	case *unix.SockaddrInet6:
		return addr.Port
	}
	return 0
}

// dropShare replaces a socket's filter with one that drops a share of what arrives.
func dropShare(fd int, share float64) error {
	const randomNumber = 0xfffff000 + 56 // SKF_AD_OFF + SKF_AD_RANDOM.
	program := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, K: randomNumber},
		{Code: unix.BPF_JMP | unix.BPF_JGE | unix.BPF_K, K: uint32(share * math.MaxUint32), Jf: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: math.MaxUint32},
		{Code: unix.BPF_RET | unix.BPF_K, K: 0},
	}
	return unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: uint16(len(program)), Filter: &program[0]})
}
