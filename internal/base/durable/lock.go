package durable

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/gofrs/flock"
)

// LockName is the file in a folder that LockFolder locks.
const LockName = "lock"

// ErrLocked means that another process holds a folder's lock.
var ErrLocked = errors.New("is in use by another process")

// LockFolder makes a folder, and keeps it for this process until the returned lock is closed.
func LockFolder(dir string) (*flock.Flock, error) {
	if err := MakeDir(dir); err != nil {
		return nil, err
	}
	lock := flock.New(filepath.Join(dir, LockName))
	locked, err := lock.TryLock()
	if err == nil && !locked {
		err = ErrLocked
	}
	if err != nil {
		return nil, fmt.Errorf("%s %w", dir, err)
	}
	return lock, nil
}

// ShareFolder keeps LockFolder out of a folder, which may be read-only. It fails only with ErrLocked: where it can't lock, LockFolder has never run, or can't.
func ShareFolder(dir string) (unlock func() error, _ error) {
	lock := flock.New(filepath.Join(dir, LockName))
	if locked, err := lock.TryRLock(); err == nil && !locked {
		return nil, fmt.Errorf("%s %w", dir, ErrLocked)
	}
	return lock.Close, nil
}

// LockDir waits until this process alone holds the lock of an existing folder.
func LockDir(dir string) (unlock func() error, _ error) {
	lock := flock.New(dir, flock.SetFlag(os.O_RDONLY))
	return lock.Close, lock.Lock()
}
