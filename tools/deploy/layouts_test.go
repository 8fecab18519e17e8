package deploy

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"
)

var (
	program = flag.String("drover", "", "run the layouts with this `program`, which takes root on Linux")
	hosts   = flag.String("hosts", "", "set by the test for itself: the `file` that is mounted as /etc/hosts")
)

// A site runs containers as processes, each on a loopback address of its own.
type site struct {
	t          *testing.T
	dir        string
	containers []container
	processes  map[int]*exec.Cmd
	addrs      map[int]string
	starts     int
}

// inSite runs a test again in namespaces that have only loopback, and their own hosts file and /dev/shm.
func inSite(t *testing.T, test func(*site)) {
	if *program == "" {
		t.Skip("give -drover")
	} else if *hosts != "" {
		test(&site{t: t, dir: t.TempDir(), processes: map[int]*exec.Cmd{}, addrs: map[int]string{}})
		return
	}
	file := filepath.Join(t.TempDir(), "hosts")
	const enter = `ip link set lo up && touch "$0" && mount --bind "$0" /etc/hosts && mount --bind /dev/null /etc/resolv.conf && mount -t tmpfs none /dev/shm && exec "$@"`
	if out, err := exec.Command("unshare", "--net", "--mount", "sh", "-c", enter, file,
		os.Args[0], "-test.run", "^"+t.Name()+"$", "-drover", *program, "-hosts", file).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
}

// start gives each a new address, as a pod gets one.
func (s *site) start(which ...int) {
	for _, i := range which {
		s.starts++
		s.addrs[i] = fmt.Sprint("127.0.1.", s.starts)
	}
	text := "127.0.0.1 localhost\n"
	for i, addr := range s.addrs {
		text += addr + " " + strings.Join(s.containers[i].names, " ") + "\n"
	}
	must(0, os.WriteFile(*hosts, []byte(text), 0o644))
	for _, i := range which {
		cmd := exec.CommandContext(s.t.Context(), *program, "node")
		cmd.Env, cmd.Stderr = s.environment(i), os.Stderr
		must(0, cmd.Start())
		s.t.Cleanup(func() { _ = cmd.Wait() }) // It reports the kill.
		s.processes[i] = cmd
	}
}

func (s *site) stop(i int) {
	must(0, s.processes[i].Process.Signal(syscall.SIGTERM))
	must(0, s.processes[i].Wait())
}

func (s *site) environment(i int) []string {
	env := []string{"DROVER_ADDR=" + s.addrs[i] + ":7400", "DROVER_CA=" + s.dir}
	for name, value := range s.containers[i].env {
		switch {
		case strings.HasPrefix(value, ":"):
			value = s.addrs[i] + value
		case name == "DROVER_DIR":
			value = filepath.Join(s.dir, fmt.Sprint("data", i))
		case name == "DROVER_CERTS":
			value = filepath.Join(s.dir, "drover")
		}
		env = append(env, name+"="+value)
	}
	return append(env, "DROVER_MEMORY=256MiB")
}

// exec runs a command as if in the first container.
func (s *site) exec(args ...string) string {
	s.t.Helper()
	cmd := exec.CommandContext(s.t.Context(), *program, args...)
	cmd.Env = s.environment(0)
	out, err := cmd.CombinedOutput()
	if err != nil {
		s.t.Fatalf("%v: %v: %s", args, err, out)
	}
	return strings.TrimSpace(string(out))
}

func (s *site) awaitReady(probe string, which ...int) {
	for _, i := range which {
		for began := time.Now(); exec.Command("curl", "-fsk", "--noproxy", "*", fmt.Sprintf(probe, s.addrs[i])).Run() != nil; time.Sleep(200 * time.Millisecond) {
			if time.Since(began) > 2*time.Minute {
				s.t.Fatalf("node %d is not ready", i)
			}
		}
	}
}

// live follows docs/containers.md: it founds a cluster of three, adds the rest, restarts each, and takes the rest away.
func (s *site) live(probe string, rest ...int) {
	s.start(0, 1, 2)
	s.exec("init")
	s.exec(append([]string{"split"}, strings.Split("bcdefghijklmnopqrstuvwx", "")...)...)
	s.exec("put", "kept", "yes")
	s.start(rest...)
	s.awaitReady(probe, rest...)
	s.exec("wait", "--even", "--timeout", "2m")
	for i := range s.containers {
		s.stop(i)
		s.start(i)
		s.awaitReady(probe, i)
		s.exec("put", fmt.Sprint("after", i), "yes")
	}
	for _, i := range rest {
		s.exec("drain", s.containers[i].env["DROVER_ADVERTISE"], "--wait")
		s.stop(i)
	}
	s.exec("wait", "--timeout", "2m")
	if got := s.exec("scan", "", "", "--addr", "drover:7400"); strings.Count(got, "yes") != 1+len(s.containers) {
		s.t.Errorf("the cluster holds %s", got)
	}
}

func TestTheLayoutOfKubernetesRuns(t *testing.T) {
	inSite(t, func(s *site) {
		m := readManifest()
		for i := range 6 {
			s.containers = append(s.containers, m.pod(i))
		}
		s.exec("certs", "ca")
		s.exec("certs", "node", "drover")
		probe := m.set.Spec.Template.Spec.Containers[0].ReadinessProbe.HTTPGet
		s.live(string(probe.Scheme)+"://%s:7600"+probe.Path, 3, 4, 5)
	})
}

func TestTheLayoutOfComposeRuns(t *testing.T) {
	inSite(t, func(s *site) {
		s.containers = composeServices(t, "grow")
		s.live("http://%s:7600/readyz", 3, 4)
	})
}
