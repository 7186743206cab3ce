package onnx

// This file is ONNX's external data. Only the commands open a path that a model names, and only a plain file in the model's own folder.

import (
	"crypto/sha1"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/sliceproof/sliceproof/internal/ml/importer/onnx/pb"
)

// An Opened is a model on the disk.
type Opened struct {
	// File is the model's own file or, if that keeps tensors in others, the same model with those inside.
	File
	files     map[string]*os.File // by their names in the model, whose own is ""
	checksums map[string]string   // of those files for which the model gives one
}

// Open reads only a model's outline, and any file of data for which that has a checksum. The caller must close the result.
func Open(path string) (_ *Opened, err error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	o := &Opened{files: map[string]*os.File{"": f}, checksums: map[string]string{}}
	defer func() {
		if err != nil {
			o.Close()
		}
	}()
	if o.File, err = wholeOf(f); err != nil {
		return nil, explained(path, nil, err)
	}
	m, _, err := parseOutline(o.File, maxFile)
	if err != nil {
		start, _ := ReadAll(io.NewSectionReader(o.File, 0, min(o.Size(), 1<<12)))
		return nil, explained(path, start, err)
	}
	return o, o.addExternal(m, filepath.Dir(path))
}

// wholeOf reads all of a pipe, and nothing of a plain file.
func wholeOf(f *os.File) (File, error) {
	if info, err := f.Stat(); err == nil && info.Mode().IsRegular() {
		return io.NewSectionReader(f, 0, info.Size()), nil
	}
	data, err := io.ReadAll(f)
	return FileOf(data), err
}

// Load returns the bytes of the File that Open would.
func Load(path string) ([]byte, error) {
	o, err := Open(path)
	if err != nil {
		return nil, err
	}
	defer o.Close()
	return ReadAll(o.File)
}

// Close closes the model's files.
func (o *Opened) Close() {
	for _, f := range o.files {
		f.Close()
	}
}

// Reads reports whether a file is one of the model's.
func (o *Opened) Reads(file os.FileInfo) bool {
	for _, f := range o.files {
		if own, err := f.Stat(); err == nil && os.SameFile(own, file) {
			return true
		}
	}
	return false
}

func (o *Opened) addExternal(m *message, dir string) error {
	isInside := func(t *pb.TensorProto) bool { return t.GetDataLocation() != pb.TensorProto_EXTERNAL }
	initializers := slices.DeleteFunc(slices.Clone(m.Graph.Initializer), isInside)
	var attributes []*pb.TensorProto
	for _, n := range m.Graph.Node {
		for _, a := range n.Attribute {
			if !isInside(a.T) {
				attributes = append(attributes, a.T)
			}
		}
	}
	if len(initializers)+len(attributes) == 0 {
		return nil
	}
	folder, err := os.OpenRoot(dir)
	if err != nil {
		return err
	}
	defer folder.Close()
	room := int64(maxFile) // in the outline, where an attribute's data must go
	for i, t := range slices.Concat(initializers, attributes) {
		data, err := o.external(t, m.apart[t] != nil, folder)
		switch {
		case err != nil:
		case i < len(initializers):
			t.RawData, m.apart[t] = []byte{}, data
		case data.Size() > room:
			err = fmt.Errorf("doesn't fit: %w", errTooLarge)
		default:
			room -= data.Size()
			t.RawData, err = readData(data)
		}
		if err != nil {
			return fmt.Errorf("tensor %.80q %w", t.GetName(), err)
		}
		t.DataLocation, t.ExternalData = nil, nil
	}
	o.File, err = m.file()
	return err
}

// external returns a tensor's external data. Its errors are to follow the tensor's name.
func (o *Opened) external(t *pb.TensorProto, hasDataApart bool, folder *os.Root) (File, error) {
	_, size, err := layout(t)
	if err != nil {
		return nil, err
	} else if hasDataApart || len(t.RawData) > 0 || listed(t) > 0 {
		return nil, errors.New("has data both in the model's file and in another")
	}
	name, offset, checksum, err := locate(t.ExternalData, size)
	if err != nil {
		return nil, err
	}
	info, err := folder.Lstat(name)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil, fmt.Errorf("is stored in %.80q, which is missing: copy that file beside the model", name)
	case err != nil || !info.Mode().IsRegular():
		return nil, fmt.Errorf("is stored in %.80q, which must be a plain file beside the model, and not a link", name)
	case offset > info.Size()-size:
		return nil, fmt.Errorf("is stored beyond the end of %.80q", name)
	}
	if o.files[name] == nil {
		f, err := folder.Open(name)
		if err != nil {
			return nil, fmt.Errorf("can't be read: %w", err)
		}
		o.files[name] = f
	}
	if checksum != "" && o.checksums[name] == "" {
		if o.checksums[name], err = checksumOf(io.NewSectionReader(o.files[name], 0, info.Size())); err != nil {
			return nil, fmt.Errorf("can't be read: %w", err)
		}
	}
	if checksum != "" && !strings.EqualFold(checksum, o.checksums[name]) {
		return nil, fmt.Errorf("is stored in %.80q, which has another checksum than the model says: it is damaged, or is another model's", name)
	}
	return io.NewSectionReader(o.files[name], offset, size), nil
}

// checksumOf returns ONNX's checksum of a file of data, which is its SHA-1. That finds a mix-up, and the commitment finds a forgery.
func checksumOf(data File) (string, error) {
	hash := sha1.New()
	_, err := io.Copy(hash, io.NewSectionReader(data, 0, data.Size()))
	return hex.EncodeToString(hash.Sum(nil)), err
}

// pageSize aligns the tensors of a file of data, so that a runtime can map them.
const pageSize = 4096

// Separate returns a model as ONNX Runtime can open it. That is the file itself and no data, unless the file is too large for protobuf.
// Its large tensors then go into the data, which must be saved beside the model under the given name.
func Separate(file File, name string) (model, data File, _ error) {
	if file.Size() <= maxFile {
		return file, nil, nil
	}
	return separate(file, name)
}

func separate(file File, name string) (model, data File, _ error) {
	m, _, err := parseOutline(file, maxFile)
	if err != nil {
		return nil, nil, err
	}
	var parts []File
	var offset int64
	entry := func(key string, value any) *pb.StringStringEntryProto {
		return &pb.StringStringEntryProto{Key: &key, Value: new(fmt.Sprint(value))}
	}
	for _, t := range m.Graph.Initializer {
		if own := m.apart[t]; own != nil {
			t.RawData, t.DataLocation = nil, pb.TensorProto_EXTERNAL.Enum()
			t.ExternalData = []*pb.StringStringEntryProto{entry("location", name), entry("offset", offset), entry("length", own.Size())}
			gap := -own.Size() & (pageSize - 1)
			parts, offset = append(parts, own, FileOf(make([]byte, gap))), offset+own.Size()+gap
		}
	}
	data = Concat(parts...)
	checksum, err := checksumOf(data)
	if err != nil {
		return nil, nil, err
	}
	for t := range m.apart {
		t.ExternalData = append(t.ExternalData, entry("checksum", checksum))
	}
	clear(m.apart)
	model, err = m.file()
	return model, data, err
}

// locate reads where so many bytes of external data are. The checksum of their file may be empty.
func locate(entries []*pb.StringStringEntryProto, size int64) (name string, offset int64, checksum string, err error) {
	fields := map[string]string{"offset": "0", "length": strconv.FormatInt(size, 10)}
	keys := []string{"location", "offset", "length", "checksum"}
	for _, entry := range entries {
		i := slices.Index(keys, entry.GetKey())
		if i < 0 {
			return "", 0, "", fmt.Errorf("has external data with the unknown or repeated key %.40q", entry.GetKey())
		}
		fields[entry.GetKey()], keys = entry.GetValue(), slices.Delete(keys, i, i+1)
	}
	name = strings.TrimPrefix(fields["location"], "./")
	start, err := strconv.ParseUint(fields["offset"], 10, 63)
	switch {
	case !filepath.IsLocal(name) || strings.ContainsAny(name, `/\`):
		return "", 0, "", fmt.Errorf("is stored in %.80q, which is not in the model's folder", name)
	case err != nil || fields["length"] != strconv.FormatInt(size, 10):
		return "", 0, "", errors.New("has external data whose offset or length doesn't fit its shape")
	}
	return name, int64(start), fields["checksum"], nil
}
