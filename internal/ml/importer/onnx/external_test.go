package onnx

import (
	"bytes"
	"crypto/sha1"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/sliceproof/sliceproof/internal/ml/importer/onnx/pb"
)

func TestLoadReadsOnlyPlainFilesBesideTheModel(t *testing.T) {
	outer := t.TempDir()
	folder, data := filepath.Join(outer, "model"), weights(sample()).RawData
	err := errors.Join(
		os.MkdirAll(filepath.Join(folder, "inner"), 0o700),
		os.WriteFile(filepath.Join(outer, "secret"), data, 0o600),
		os.WriteFile(filepath.Join(folder, "w"), data, 0o600),
		os.WriteFile(filepath.Join(folder, "padded"), slices.Concat([]byte("abc"), data, []byte("d")), 0o600),
		os.Symlink("../secret", filepath.Join(folder, "link")))
	if err != nil {
		t.Fatal(err)
	}
	for entries, want := range map[string]string{
		"location=w":                                               "",
		"location=./padded offset=3 length=8":                      "",
		fmt.Sprintf("location=w checksum=%x", sha1.Sum(data)):      "",
		fmt.Sprintf("location=padded checksum=%x", sha1.Sum(data)): "is another model's",
		"location=../secret":                                       "not in the model's folder",
		"location=" + filepath.Join(outer, "secret"):               "not in the model's folder",
		"location=*/_ORT_MEM_ADDR_/* offset=4096":                  "not in the model's folder",
		"length=8":                                   "not in the model's folder",
		"location=link":                              "must be a plain file",
		"location=inner":                             "must be a plain file",
		"location=absent":                            "is missing",
		"location=padded location=w":                 "unknown or repeated key",
		"location=w basepath=..":                     "unknown or repeated key",
		"location=padded offset=5":                   "beyond the end",
		"location=padded offset=9223372036854775807": "beyond the end",
		"location=padded offset=0x3":                 "offset or length",
		"location=padded length=12":                  "offset or length",
	} {
		m := sample()
		weights(m).RawData, weights(m).DataLocation = nil, pb.TensorProto_EXTERNAL.Enum()
		for entry := range strings.FieldsSeq(entries) {
			key, value, _ := strings.Cut(entry, "=")
			weights(m).ExternalData = append(weights(m).ExternalData, &pb.StringStringEntryProto{Key: &key, Value: &value})
		}
		path := filepath.Join(folder, "model.onnx")
		err := os.WriteFile(path, must(proto.Marshal(m)), 0o600)
		if err != nil {
			t.Fatal(err)
		}
		file, err := Load(path)
		if want == "" && !bytes.Equal(file, must(proto.Marshal(sample()))) || want != "" && (err == nil || !strings.Contains(err.Error(), want)) {
			t.Errorf("%s: got %v, want %q", entries, err, want)
		}
	}
}
