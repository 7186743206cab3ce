//go:build !linux

package deploy

import "syscall"

// childAttributes leaves a node in its launcher's process group, which is the best
// guard against orphans where the kernel sends no signal at a parent's death.
func childAttributes() *syscall.SysProcAttr { return nil }
