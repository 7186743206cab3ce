package replica

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/fnv"
	"io"
)

// A pageReader walks a file of bbolt, etcd's database. bbolt trusts its pages, and on a damaged
// one it can panic in a goroutine of its own, or loop for ever. So this reads them first.
type pageReader struct {
	file            io.ReaderAt
	pageSize, pages uint64
	seen            map[uint64]bool
}

// The layout of a page: a header, an array of elements, and then their keys and values.
const (
	headerSize, elementSize = 16, 16
	branchPage, leafPage    = 1, 2
	bucketElement           = 1
)

var le = binary.LittleEndian

// walkDatabase visits every key of every bucket. It fails unless the file is one well-formed tree.
func walkDatabase(file io.ReaderAt, visit func(bucket, key, value []byte) error) error {
	r := &pageReader{file: file, seen: map[uint64]bool{0: true, 1: true}}
	root, err := r.readMetaPages()
	if err != nil {
		return err
	}
	page, err := r.read(root)
	if err != nil {
		return err
	}
	return r.walk(page, bucketElement, new([]byte), func(name, bucket []byte) error {
		if len(bucket) < 16 {
			return fmt.Errorf("the bucket %q has no header", name)
		}
		page := bucket[16:] // a small bucket has its only page inline
		if root := le.Uint64(bucket); root != 0 {
			if page, err = r.read(root); err != nil {
				return err
			}
		}
		return r.walk(page, 0, new([]byte), func(key, value []byte) error { return visit(name, key, value) })
	})
}

// readMetaPages returns the root that the later of the first two pages names.
func (r *pageReader) readMetaPages() (root uint64, _ error) {
	var latest uint64
	for i := range uint64(2) {
		meta := make([]byte, 64)
		if _, err := r.file.ReadAt(meta, int64(i*r.pageSize+headerSize)); err != nil {
			return 0, fmt.Errorf("page %d: %w", i, err)
		}
		sum := fnv.New64a()
		sum.Write(meta[:56])
		if sum.Sum64() != le.Uint64(meta[56:]) {
			return 0, fmt.Errorf("page %d does not match its checksum", i)
		}
		if transaction := le.Uint64(meta[48:]); transaction >= latest {
			latest, root = transaction, le.Uint64(meta[16:])
			r.pageSize, r.pages = uint64(le.Uint32(meta[8:])), le.Uint64(meta[40:])
		}
	}
	if _, err := r.file.ReadAt(make([]byte, 1), int64(r.pages*r.pageSize-1)); err != nil {
		return 0, fmt.Errorf("its last page: %w", err)
	}
	return root, nil
}

// read returns a page with its overflow pages. Each may be read only once.
func (r *pageReader) read(id uint64) ([]byte, error) {
	if id >= r.pages {
		return nil, fmt.Errorf("page %d is beyond the end", id)
	}
	header := make([]byte, headerSize)
	if _, err := r.file.ReadAt(header, int64(id*r.pageSize)); err != nil {
		return nil, fmt.Errorf("page %d: %w", id, err)
	}
	end := id + 1 + uint64(le.Uint32(header[12:]))
	if le.Uint64(header) != id || end > r.pages {
		return nil, fmt.Errorf("page %d has a bad header", id)
	}
	for i := id; i < end; i++ {
		if r.seen[i] {
			return nil, fmt.Errorf("page %d is used twice", i)
		}
		r.seen[i] = true
	}
	page := make([]byte, (end-id)*r.pageSize)
	_, err := r.file.ReadAt(page, int64(id*r.pageSize))
	return page, err
}

var errBadPage = errors.New("a page is malformed")

// walk visits the leaves under a page, which must have the given flags and keys above *last.
func (r *pageReader) walk(page []byte, flags uint32, last *[]byte, visit func(key, value []byte) error) error {
	if len(page) < headerSize {
		return errBadPage
	}
	kind, count := le.Uint16(page[8:]), int(le.Uint16(page[10:]))
	if kind != leafPage && (kind != branchPage || count == 0) || len(page) < headerSize+count*elementSize {
		return errBadPage
	}
	for i := range count {
		element := page[headerSize+i*elementSize:]
		field := func(i int) uint64 { return uint64(le.Uint32(element[4*i:])) }
		start, keySize, valueSize := field(1), field(2), field(3)
		if kind == branchPage {
			start, keySize, valueSize = field(0), field(1), 0
		}
		if start+keySize+valueSize > uint64(len(element)) {
			return errBadPage
		}
		key, value := element[start:][:keySize], element[start+keySize:][:valueSize]
		if bytes.Compare(key, *last) <= 0 || kind == leafPage && field(0) != uint64(flags) {
			return errBadPage
		}
		var err error
		if kind == leafPage {
			*last, err = key, visit(key, value)
		} else {
			err = r.descend(le.Uint64(element[8:]), key, flags, last, visit)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// descend walks a branch's child. A search would miss any key of it that is below the branch's own.
func (r *pageReader) descend(id uint64, least []byte, flags uint32, last *[]byte, visit func(key, value []byte) error) error {
	child, err := r.read(id)
	if err != nil {
		return err
	}
	return r.walk(child, flags, last, func(key, value []byte) error {
		if bytes.Compare(key, least) < 0 {
			return errBadPage
		}
		return visit(key, value)
	})
}
