package call

import (
	"bytes"
	"compress/zlib"
	"io"
	"testing"
)

func TestADeflatedBodyIsReadWholeOrRefused(t *testing.T) {
	var stream bytes.Buffer
	w := zlib.NewWriter(&stream)
	io.WriteString(w, "a line\n")
	w.Close()
	for streams := 1; streams <= 2; streams++ {
		source, err := decompress("deflate", bytes.NewReader(bytes.Repeat(stream.Bytes(), streams)))
		if err != nil {
			t.Fatal(err)
		}
		if text, err := io.ReadAll(source); (err == nil) != (streams == 1) || string(text) != "a line\n" {
			t.Errorf("%d streams give %q, %v", streams, text, err)
		}
	}
}
