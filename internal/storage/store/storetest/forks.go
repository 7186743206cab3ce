package storetest

import (
	"os/exec"
	"sync"
)

// Between its fork and its exec, a child holds every file that its parent has open. So
// a lock or a port that one test gives up, and at once takes again, may still be held
// because another test is starting a process.
var forks sync.RWMutex

// Spawn starts cmd, once no test is within NoForks.
func Spawn(cmd *exec.Cmd) error {
	forks.Lock()
	defer forks.Unlock()
	return cmd.Start()
}

// NoForks holds Spawn up until done is called. Calls must not be nested.
func NoForks() (done func()) {
	forks.RLock()
	return forks.RUnlock
}
