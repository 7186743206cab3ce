package durable

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"
)

// Faulty reports whether an error is the disk's or the machine's, and so may pass with nobody's help. A file that is
// missing, forbidden or of the wrong kind is the operator's to mend.
func Faulty(err error) bool {
	errno, ok := errors.AsType[syscall.Errno](err)
	mistakes := []syscall.Errno{syscall.ENOTDIR, syscall.EISDIR, syscall.ELOOP, syscall.ENAMETOOLONG, syscall.EINVAL}
	return ok && !errors.Is(errno, fs.ErrNotExist) && !errors.Is(errno, fs.ErrPermission) && !slices.Contains(mistakes, errno)
}

// Probe returns nil if a file in dir can be written, synced and read, and dir can be synced.
func Probe(dir string) error {
	path, page := filepath.Join(dir, TempPrefix+"probe"), make([]byte, 4096)
	f, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	defer os.Remove(path)
	if _, err = f.Write(page); err == nil {
		_, err = f.ReadAt(page, 0)
	}
	return errors.Join(err, f.Sync(), f.Close(), SyncDir(dir))
}
