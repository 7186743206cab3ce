//go:build !unix

package rig

import "syscall"

// Sending these fails, since only Unix can freeze a process.
const freezeSignal, thawSignal = syscall.Signal(-1), syscall.Signal(-1)
