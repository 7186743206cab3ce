package durable

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
)

// LockName is the file in a folder that LockFolder locks.
const LockName = "lock"

// ErrLocked means that another process holds a folder's lock.
var ErrLocked = errors.New("is in use by another process")

// LockFolder makes a folder, and keeps it for this process until the returned file is closed.
func LockFolder(dir string) (*os.File, error) {
	if err := MakeDir(dir); err != nil {
		return nil, err
	}
	f, err := os.OpenFile(filepath.Join(dir, LockName), os.O_CREATE|os.O_RDONLY, 0o600)
	if err != nil {
		return nil, err
	}
	if err := tryLock(f); err != nil {
		f.Close()
		return nil, fmt.Errorf("%s %w", dir, err)
	}
	return f, nil
}
