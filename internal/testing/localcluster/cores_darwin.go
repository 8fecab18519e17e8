package localcluster

import "os/exec"

// startOn ignores the cores: macOS has no way to tie a process to some.
func startOn(_ []int, cmd *exec.Cmd) error { return cmd.Start() }
