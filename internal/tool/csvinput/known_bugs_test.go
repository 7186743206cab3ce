package csvinput

import (
	"testing"

	"github.com/sliceproof/sliceproof/test/knownbug"
)

func TestASortedParquetFileGivesNoIDAnothersRow(t *testing.T) {
	knownbug.Expect(t, "VC8")
	if got, err := readFile(t, "testdata/range-sorted.parquet", one("amount", "FP64")); err == nil && got != "\n5[30]\n3[20]\n1[10]" {
		t.Errorf("got %q", got)
	}
}
