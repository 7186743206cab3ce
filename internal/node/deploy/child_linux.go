package deploy

import "syscall"

// childAttributes ties a node's life to its launcher's. Its own process group keeps
// the terminal's interrupt from it, so that the launcher decides the order of stopping.
func childAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}
