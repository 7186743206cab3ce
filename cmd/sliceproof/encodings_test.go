package main

import (
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"
)

// Windows PowerShell writes the output of salt in one of these ways.
func TestARequestFileMayHaveAByteOrderMark(t *testing.T) {
	const request = `{"id":"a","inputs":[{"name":"é","shape":[1],"datatype":"FP32","data":[1]}],"line_of_job":"night.0"}`
	path := filepath.Join(t.TempDir(), "a.json")
	for _, saved := range []encoding.Encoding{unicode.UTF8BOM, unicode.UTF16(unicode.LittleEndian, unicode.UseBOM)} {
		file, _ := saved.NewEncoder().Bytes([]byte(request))
		if err := os.WriteFile(path, file, 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := (&saltCmd{Request: path}).readRequest(nil); err != nil {
			t.Errorf("salt refuses %v: %v", saved, err)
		}
	}
}
