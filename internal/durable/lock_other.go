//go:build !unix

package durable

import "os"

// LockDir does nothing without flock, so it is up to the operator to make one edit at a time.
func LockDir(string) (unlock func() error, _ error) { return func() error { return nil }, nil }

func tryLock(*os.File) error { return nil }
