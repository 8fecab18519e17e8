// Package cores says how many cores this process may run on. Unlike runtime.NumCPU, the answer
// follows a change that is made while the process runs, by taskset or by a container's new cpuset.
package cores
