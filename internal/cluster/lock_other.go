//go:build !unix

package cluster

import "os"

// Without flock, it is up to the operator to make one edit at a time.
func lockDir(string) (unlock func() error, _ error) { return func() error { return nil }, nil }

func tryLock(*os.File) error { return nil }
