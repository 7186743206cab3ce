package proverapi

import (
	"errors"
	"io"
)

// A Fetch makes a FileCall.
type Fetch func(*FileRef) (*FilePiece, error)

var errLost = errors.New("the stores have lost the version's weights: publish the same file again")

// Open returns a file of the scheduler's. It fetches the first piece, which is all of a small file, and any other when that is read.
func Open(ref FileRef, fetch Fetch) (*io.SectionReader, error) {
	first, err := fetch(&ref)
	if err != nil {
		return nil, err
	} else if ref.Compiled && len(first.Data) == 0 {
		return nil, errLost
	}
	return io.NewSectionReader(remote{ref, fetch, first.Data}, 0, int64(max(first.Size, 0))), nil
}

// Download returns all of a file.
func Download(ref FileRef, fetch Fetch) ([]byte, error) {
	file, err := Open(ref, fetch)
	if err != nil || file.Size() == 0 {
		return nil, err
	}
	data := make([]byte, file.Size())
	_, err = file.ReadAt(data, 0)
	return data, err
}

type remote struct {
	ref   FileRef
	fetch Fetch
	first []byte
}

func (r remote) ReadAt(to []byte, offset int64) (n int, _ error) {
	for n = copy(to, r.first[min(offset, int64(len(r.first))):]); n < len(to); {
		r.ref.Offset, r.ref.Length = int(offset)+n, len(to)-n
		piece, err := r.fetch(&r.ref)
		if err != nil {
			return n, err
		} else if len(piece.Data) == 0 {
			return n, errLost
		}
		n += copy(to[n:], piece.Data)
	}
	return n, nil
}
