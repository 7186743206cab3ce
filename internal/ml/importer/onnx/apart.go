package onnx

// This file leaves the large tensors in a model's file, so that nobody holds all of them. Only the file's outline is parsed: the same
// message, in which those initializers have empty data. Writing is the reverse.
//
// Protobuf's limit of 2 GiB then binds only the outline. Open makes one longer message of a model and its external data, and that is what a
// cluster is sent and keeps.

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"sort"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/sliceproof/sliceproof/internal/ml/importer/onnx/pb"
)

// A File is a model as one message, of any size.
type File = *io.SectionReader

// FileOf returns the file that has some bytes, which it keeps.
func FileOf(data []byte) File { return io.NewSectionReader(bytes.NewReader(data), 0, int64(len(data))) }

// ReadAll returns all of a file's bytes.
func ReadAll(file File) ([]byte, error) {
	data := make([]byte, file.Size())
	if n, err := file.ReadAt(data, 0); n < len(data) {
		return nil, err
	}
	return data, nil
}

// leastApart is the bytes of the smallest tensor that stays in its file.
const leastApart = 128 << 10

// ErrNoRoom refuses a model that a caller with more memory might import.
var ErrNoRoom = errors.New("the model needs more memory than this import has")

// A message is a parsed outline, with the data that it lacks.
type message struct {
	*pb.ModelProto
	apart map[*pb.TensorProto]File
}

// parseOutline returns ErrNoRoom if the outline has more than room bytes. It also returns the outline's size.
func parseOutline(file File, room int) (_ *message, size int, _ error) {
	// ONNX Runtime reads bytes with this mark as a flatbuffer, even if they are valid protobuf as well.
	if mark, _ := ReadAll(io.NewSectionReader(file, 4, 4)); string(mark) == "ORTM" {
		return nil, 0, errors.New("this file is in ONNX Runtime's own format: use the ONNX file that it was made from")
	}
	apart := map[int]File{}
	s := &splicer{most: int64(min(room, maxFile)), replace: func(initializer int, data File) File {
		if data.Size() < leastApart {
			return nil
		}
		apart[initializer] = data
		return FileOf(nil)
	}}
	outline, err := s.splice(file)
	switch {
	case err != nil:
		return nil, 0, err
	case outline.Size() > s.most && s.malformed:
		return nil, 0, ErrMalformed
	case outline.Size() > s.most && room < maxFile:
		return nil, 0, ErrNoRoom
	case outline.Size() > s.most:
		return nil, 0, errTooLarge
	}
	data, err := ReadAll(outline)
	if err != nil {
		return nil, 0, err
	}
	parsed, err := parse(data)
	if err != nil {
		return nil, 0, err
	}
	m := &message{parsed, map[*pb.TensorProto]File{}}
	for i, data := range apart {
		m.apart[m.Graph.Initializer[i]] = data
	}
	return m, len(data), nil
}

// file inverts parseOutline. Equal messages give equal bytes.
func (m *message) file() (File, error) {
	if proto.Size(m.ModelProto) > maxFile {
		return nil, errTooLarge
	}
	outline, err := proto.MarshalOptions{Deterministic: true}.Marshal(m.ModelProto)
	if err != nil {
		return nil, err
	}
	s := &splicer{most: maxFile, replace: func(initializer int, _ File) File { return m.apart[m.Graph.Initializer[initializer]] }}
	return s.splice(FileOf(outline))
}

// toData is the fields that lead from a model to a tensor's data: graph, initializer and raw_data.
var toData = [...]protowire.Number{7, 5, 9}

// A splicer replaces the raw data of some initializers, and the lengths of the messages around them. It changes no other byte. Where it
// can't follow a message it leaves the rest as it is, for parse to refuse.
type splicer struct {
	// replace returns nil for data that is to stay.
	replace func(initializer int, data File) File
	// most is how many of a file's bytes may stay. After those the splicer stops looking.
	most int64

	file      File
	reader    *bufio.Reader
	at        int64 // the reader's place in the file
	err       error // of the file's reader
	replaced  int64 // the bytes of the data that have been replaced
	count     int   // of the initializers so far
	malformed bool
}

func (s *splicer) splice(file File) (File, error) {
	s.file, s.reader = file, bufio.NewReaderSize(io.NewSectionReader(file, 0, file.Size()), 64<<10)
	if spliced := s.message(file.Size(), 0); spliced != nil {
		return spliced, s.err
	}
	return file, s.err
}

// message reads up to end, and returns what takes the place of those bytes, or nil if they stay.
func (s *splicer) message(end int64, depth int) File {
	var parts []File
	kept := s.at // the first byte that is not among the parts
	for s.at < end && s.at-s.replaced <= s.most {
		number, wire := protowire.DecodeTag(s.varint())
		afterTag := s.at
		size := s.size(wire)
		if s.at > end || size > uint64(end-s.at) {
			s.malformed = true
		}
		if s.malformed {
			break
		}
		fieldEnd := s.at + int64(size)
		if number == toData[depth] && wire == protowire.BytesType {
			if content := s.field(fieldEnd, depth); content != nil {
				length := FileOf(protowire.AppendVarint(nil, uint64(content.Size())))
				parts, kept = append(parts, io.NewSectionReader(s.file, kept, afterTag-kept), length, content), fieldEnd
			}
		}
		s.skipTo(fieldEnd)
	}
	if parts == nil {
		return nil
	}
	return Concat(append(parts, io.NewSectionReader(s.file, kept, end-kept))...)
}

// field is message for one of the fields in toData.
func (s *splicer) field(end int64, depth int) File {
	if depth == 1 {
		s.count++
	}
	if depth < len(toData)-1 {
		return s.message(end, depth+1)
	}
	data := s.replace(s.count-1, io.NewSectionReader(s.file, s.at, end-s.at))
	if data != nil {
		s.replaced += end - s.at
	}
	return data
}

// size returns how many more bytes a field has, once this has read any varint that follows its tag.
func (s *splicer) size(wire protowire.Type) uint64 {
	switch wire {
	case protowire.VarintType:
		s.varint()
	case protowire.Fixed32Type:
		return 4
	case protowire.Fixed64Type:
		return 8
	case protowire.BytesType:
		return s.varint()
	default:
		s.malformed = true
	}
	return 0
}

func (s *splicer) varint() uint64 {
	next, err := s.reader.Peek(binary.MaxVarintLen64)
	if err != nil && err != io.EOF {
		s.err = err
	}
	v, n := protowire.ConsumeVarint(next)
	if n < 0 {
		s.malformed = true
		return 0
	}
	s.skipTo(s.at + int64(n))
	return v
}

func (s *splicer) skipTo(place int64) {
	if n := place - s.at; 0 <= n && n <= int64(s.reader.Buffered()) {
		s.reader.Discard(int(n))
	} else {
		s.reader.Reset(io.NewSectionReader(s.file, place, s.file.Size()-place))
	}
	s.at = place
}

// Concat returns the file that has the bytes of some others, one after another.
func Concat(parts ...File) File {
	c := concatenation{parts, make([]int64, len(parts)+1)}
	for i, part := range parts {
		c.starts[i+1] = c.starts[i] + part.Size()
	}
	return io.NewSectionReader(c, 0, c.starts[len(parts)])
}

type concatenation struct {
	parts  []File
	starts []int64 // of each part, and then the end
}

// ReadAt is only asked for bytes that the parts have.
func (c concatenation) ReadAt(to []byte, offset int64) (n int, _ error) {
	for i := sort.Search(len(c.parts), func(i int) bool { return c.starts[i+1] > offset }); n < len(to); i++ {
		at := offset + int64(n)
		own := to[n:][:min(int64(len(to)-n), c.starts[i+1]-at)]
		read, err := c.parts[i].ReadAt(own, at-c.starts[i])
		if n += read; read < len(own) {
			return n, err
		}
	}
	return n, nil
}
