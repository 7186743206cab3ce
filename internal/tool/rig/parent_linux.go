package rig

import "syscall"

// dieWithParent keeps a benchmark that is killed from leaving its nodes behind.
func dieWithParent() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
}
