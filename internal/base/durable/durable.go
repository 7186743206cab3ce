// Package durable writes files so that they outlast a power cut.
//
// It promises that after a power cut a file is whole and new if the write had returned, and that one that
// WriteFile was replacing is whole, either old or new. It imports nothing of the project.
package durable

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
)

// TempPrefix begins the name of a file that WriteFile has not finished.
const TempPrefix = ".partial-"

// WriteFile replaces a file with the concatenation of parts, for its owner's
// eyes only. After a power cut the file is whole, old or new; once WriteFile has
// returned, it is new.
func WriteFile(path string, parts ...[]byte) error { return Replace(path, concatenation(parts)) }

// WriteSecret is WriteFile for a file whose earlier contents must be left nowhere. It lists the folder, to delete the drafts of
// writers that died. A live writer that so loses its draft writes it again.
func WriteSecret(path string, parts ...[]byte) error {
	dir, prefix := filepath.Dir(path), TempPrefix+filepath.Base(path)+"-"
	var lost bool
	install := func(draft, path string) error {
		err := os.Rename(draft, path)
		if lost = errors.Is(err, fs.ErrNotExist); err == nil {
			for _, other := range Glob(dir, prefix+"*") {
				os.Remove(other) // its writer may have been quicker
			}
		}
		return err
	}
	for {
		lost = false
		if err := write(path, prefix, concatenation(parts), install); !lost {
			return err
		}
	}
}

// Replace is WriteFile for data that is made piece by piece. If fill returns an error, the file stays as it was.
func Replace(path string, fill func(io.Writer) error) error {
	return write(path, TempPrefix, fill, os.Rename)
}

// ReplaceIf is Replace, but also leaves the file as it was if check refuses the draft, which is whole by then.
func ReplaceIf(path string, fill func(io.Writer) error, check func(draft string) error) error {
	return write(path, TempPrefix, fill, func(draft, path string) error {
		if err := check(draft); err != nil {
			return err
		}
		return os.Rename(draft, path)
	})
}

func concatenation(parts [][]byte) func(io.Writer) error {
	return func(w io.Writer) error {
		for _, part := range parts {
			if _, err := w.Write(part); err != nil {
				return err
			}
		}
		return nil
	}
}

// CreateFile is WriteFile, but returns fs.ErrExist rather than replace a file.
func CreateFile(path string, parts ...[]byte) error {
	return write(path, TempPrefix, concatenation(parts), func(temp, path string) error {
		defer os.Remove(temp)
		return os.Link(temp, path)
	})
}

func write(path, prefix string, fill func(io.Writer) error, install func(temp, path string) error) error {
	dir := filepath.Dir(path)
	if err := MakeDir(dir); err != nil {
		return err
	}
	f, err := os.CreateTemp(dir, prefix)
	if err != nil {
		return err
	}
	if err = errors.Join(fill(f), f.Sync(), f.Close()); err == nil {
		err = install(f.Name(), path)
	}
	if err != nil {
		os.Remove(f.Name())
		return err
	}
	return SyncDir(dir)
}

// Overwrite is os.WriteFile, and then a sync. It is for a command's output, which the user may have pointed at a
// link, a pipe or a device. A power cut before it returns can leave a part of the file.
func Overwrite(path string, data []byte, perm fs.FileMode) error {
	return Stream(path, perm, func(w io.Writer) error {
		_, err := w.Write(data)
		return err
	})
}

// Stream is Overwrite for data that is made piece by piece.
func Stream(path string, perm fs.FileMode, write func(io.Writer) error) error {
	return writeInPlace(path, os.O_TRUNC, perm, write)
}

// Append adds to a file, which it makes for its owner's eyes only. A power cut before it returns can leave a part of the data.
func Append(path string, data ...[]byte) error {
	return writeInPlace(path, os.O_APPEND, 0o600, concatenation(data))
}

func writeInPlace(path string, flag int, perm fs.FileMode, write func(io.Writer) error) (err error) {
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|flag, perm)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, f.Close()) }()
	if err := write(f); err != nil {
		return err
	}
	if info, err := f.Stat(); err != nil || !info.Mode().IsRegular() {
		return err
	}
	if path, err = filepath.EvalSymlinks(path); err != nil {
		return err
	}
	return errors.Join(f.Sync(), SyncDir(filepath.Dir(path)))
}

// MakeDir makes a folder and its parents so that they outlast a power cut.
func MakeDir(dir string) error {
	if _, err := os.Stat(dir); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	parent := filepath.Dir(dir)
	if err := MakeDir(parent); err != nil {
		return err
	}
	if err := os.Mkdir(dir, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	err := SyncDir(parent)
	if err != nil {
		os.Remove(dir) // or the next call would take it for durable
	}
	return err
}

// SyncDir makes the creations, renames and removals in a folder durable.
func SyncDir(dir string) error {
	if runtime.GOOS == "windows" { // which refuses to sync a folder
		return nil
	}
	f, err := os.Open(dir)
	if err != nil {
		return err
	}
	return errors.Join(f.Sync(), f.Close())
}

// Glob returns the paths within dir that match a pattern, and none that can't be listed. Unlike filepath.Glob, it
// takes dir's own name literally, so it never strays into another folder.
func Glob(dir, pattern string) (paths []string) {
	names, _ := fs.Glob(os.DirFS(dir), pattern)
	for _, name := range names {
		paths = append(paths, filepath.Join(dir, name))
	}
	return paths
}
