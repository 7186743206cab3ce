package onnx

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/sliceproof/sliceproof/internal/ml/importer/onnx/pb"
)

// Load returns a model as one file: the file itself or, if it keeps tensors in others, a copy with those inside.
// That is what a cluster is sent, so no node ever opens a path that a model names. Only plain files in the model's own
// folder are read.
func Load(path string) ([]byte, error) {
	file, err := os.ReadFile(path)
	if err != nil {
		return nil, explained(path, nil, err)
	}
	m, err := parse(file)
	if err != nil {
		return nil, explained(path, file, err)
	}
	tensors := slices.Clone(m.Graph.Initializer)
	for _, n := range m.Graph.Node {
		for _, a := range n.Attribute {
			tensors = append(tensors, a.T)
		}
	}
	tensors = slices.DeleteFunc(tensors, func(t *pb.TensorProto) bool {
		return t.GetDataLocation() != pb.TensorProto_EXTERNAL
	})
	if len(tensors) == 0 {
		return file, nil
	}
	folder, err := os.OpenRoot(filepath.Dir(path))
	if err != nil {
		return nil, err
	}
	defer folder.Close()
	room := int64(maxFile - len(file))
	for _, t := range tensors {
		err = inline(t, folder, room)
		if err != nil {
			return nil, fmt.Errorf("tensor %.80q %w", t.GetName(), err)
		}
		room -= int64(len(t.RawData))
	}
	return proto.MarshalOptions{Deterministic: true}.Marshal(m)
}

// inline moves a tensor's external data into it. Its errors are to follow the tensor's name.
func inline(t *pb.TensorProto, folder *os.Root, room int64) error {
	_, size, err := layout(t)
	switch {
	case err != nil:
		return err
	case len(t.RawData) > 0 || listed(t) > 0:
		return errors.New("has data both in the model's file and in another")
	case size > room:
		return fmt.Errorf("doesn't fit: %w", errTooLarge)
	}
	name, offset, err := locate(t.ExternalData, size)
	if err != nil {
		return err
	}
	info, err := folder.Lstat(name)
	switch {
	case err != nil || !info.Mode().IsRegular():
		return fmt.Errorf("is stored in %.80q, which must be a plain file beside the model, and not a link", name)
	case offset > info.Size()-size:
		return fmt.Errorf("is stored beyond the end of %.80q", name)
	}
	f, err := folder.Open(name)
	if err != nil {
		return fmt.Errorf("can't be read: %w", err)
	}
	defer f.Close()
	t.RawData, t.DataLocation, t.ExternalData = make([]byte, size), nil, nil
	_, err = f.ReadAt(t.RawData, offset)
	if err != nil {
		return fmt.Errorf("can't be read: %w", err)
	}
	return nil
}

// locate reads where so many bytes of external data are. Like ONNX Runtime, it doesn't use the checksum.
func locate(entries []*pb.StringStringEntryProto, size int64) (name string, offset int64, err error) {
	fields := map[string]string{"offset": "0", "length": strconv.FormatInt(size, 10)}
	keys := []string{"location", "offset", "length", "checksum"}
	for _, entry := range entries {
		i := slices.Index(keys, entry.GetKey())
		if i < 0 {
			return "", 0, fmt.Errorf("has external data with the unknown or repeated key %.40q", entry.GetKey())
		}
		fields[entry.GetKey()], keys = entry.GetValue(), slices.Delete(keys, i, i+1)
	}
	name = strings.TrimPrefix(fields["location"], "./")
	start, err := strconv.ParseUint(fields["offset"], 10, 63)
	switch {
	case !filepath.IsLocal(name) || strings.ContainsAny(name, `/\`):
		return "", 0, fmt.Errorf("is stored in %.80q, which is not in the model's folder", name)
	case err != nil || fields["length"] != strconv.FormatInt(size, 10):
		return "", 0, errors.New("has external data whose offset or length doesn't fit its shape")
	}
	return name, int64(start), nil
}
