package receiptdir

// This file reads a list a page at a time, so that memory does not grow with it.

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"io/fs"
	"iter"
	"math"
	"os"
	"path/filepath"

	"github.com/sliceproof/sliceproof/receipt"
)

// scanPages returns a scanner whose tokens are many whole lines each.
func scanPages(text io.Reader) *bufio.Scanner {
	pages := bufio.NewScanner(text)
	pages.Buffer(make([]byte, pageBytes), 2*receipt.MaxSize)
	pages.Split(func(data []byte, atEOF bool) (end int, _ []byte, _ error) {
		if end = bytes.LastIndexByte(data, '\n') + 1; atEOF {
			end = len(data)
		}
		if end == 0 {
			return 0, nil, nil
		}
		return end, data[:end], nil
	})
	return pages
}

// openPlain opens a file of a folder that somebody else may have made.
func openPlain(path string) (*os.File, error) {
	if err := checkPlain(path, math.MaxInt64); err != nil {
		return nil, err
	}
	return os.Open(path)
}

// Pages divides ListFile, if there is one. Each page is read when its entries are asked for.
func (r *Reader) Pages() (pages []iter.Seq2[*Entry, error], _ error) {
	path := filepath.Join(r.dir, ListFile)
	file, err := openPlain(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	scanner, offset, line := scanPages(file), int64(0), 1
	for scanner.Scan() {
		pages = append(pages, page(path, offset, len(scanner.Bytes()), line))
		offset, line = offset+int64(len(scanner.Bytes())), line+bytes.Count(scanner.Bytes(), []byte("\n"))
	}
	return pages, scanner.Err()
}

func page(path string, offset int64, size, firstLine int) iter.Seq2[*Entry, error] {
	return func(yield func(*Entry, error) bool) {
		lines := make([]byte, size)
		file, err := openPlain(path)
		if err == nil {
			_, err = file.ReadAt(lines, offset)
			file.Close()
		}
		if err != nil {
			yield(nil, err)
			return
		}
		for _, e := range parseEntries(lines, firstLine) {
			if !yield(e, nil) {
				return
			}
		}
	}
}
