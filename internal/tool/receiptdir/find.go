package receiptdir

// This file finds one claim's entries. Parsing a line takes far longer than searching it, so few lines are parsed.

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"

	"github.com/sliceproof/sliceproof/internal/base/parallel"
)

// Find returns the entries that have an ID, or that are a job's line with that ID of its own, in the order of All. It searches the
// named packed list, or all the lists if the name is empty. Beside the entries it returns an error if some list could not be read.
func (r *Reader) Find(name, id string) (_ []*Entry, unread error) {
	names := append([]string{""}, r.Lists...)
	if name != "" {
		names = []string{name}
	}
	found, errs := make([][]*Entry, len(names)), make([]error, len(names))
	parallel.For(len(names), func(i int) {
		if names[i] == "" {
			found[i], errs[i] = r.findPlain(id)
		} else {
			found[i], errs[i] = r.findPacked(names[i], id)
		}
	})
	return slices.Concat(found...), errors.Join(errs...)
}

func (e *Entry) has(id string) bool { return e.ID == id || strings.HasSuffix(e.ID, "/"+id) }

// idOf returns the ID in a line, which need not be parsed for that: JSON escapes none of an ID's characters.
func idOf(line []byte) string {
	_, rest, _ := bytes.Cut(line, []byte(`"id":`))
	_, rest, _ = bytes.Cut(rest, []byte(`"`))
	id, _, _ := bytes.Cut(rest, []byte(`"`))
	return string(id)
}

func mayHave(lines []byte, id string) bool {
	for line := range bytes.Lines(lines) {
		if ownID(idOf(line)) == ownID(id) {
			return true
		}
	}
	return false
}

func (r *Reader) findPlain(id string) (found []*Entry, _ error) {
	file, err := openPlain(filepath.Join(r.dir, ListFile))
	if errors.Is(err, fs.ErrNotExist) && r.Lists != nil {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	pages := scanPages(file)
	for line := 1; pages.Scan(); line += bytes.Count(pages.Bytes(), []byte("\n")) {
		if mayHave(pages.Bytes(), id) {
			found = append(found, slices.DeleteFunc(parseEntries(bytes.Clone(pages.Bytes()), line), func(e *Entry) bool { return !e.has(id) })...)
		}
	}
	return found, pages.Err()
}

// findPacked parses only the lines that the wanted one depends on, which begin where the tails were last numbered anew.
func (r *Reader) findPacked(name, id string) ([]*Entry, error) {
	path := filepath.Join(r.dir, name+PackedSuffix)
	if indexLacks(path, id) {
		return nil, nil
	}
	passed, isThere := 0, false
	err := decompress(path, func(text io.Reader) error {
		pages, count := scanPages(text), 0
		for pages.Scan() {
			for line := range bytes.Lines(pages.Bytes()) {
				if bytes.HasSuffix(line, []byte(`,"anew":true}`+"\n")) {
					passed = count
				}
				if count, isThere = count+1, ownID(idOf(line)) == ownID(id); isThere {
					return nil
				}
			}
		}
		return pages.Err()
	})
	if err != nil {
		return nil, fmt.Errorf("%q can't be read: %w", path, err)
	}
	if !isThere {
		return nil, nil
	}
	for e, err := range r.packedAfter(name, passed) {
		switch {
		case err != nil:
			return nil, err
		case e.has(id):
			return []*Entry{e}, nil
		case ownID(e.ID) == ownID(id): // which a job has once
			return nil, nil
		}
	}
	return nil, nil
}
