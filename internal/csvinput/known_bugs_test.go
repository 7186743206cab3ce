package csvinput

import (
	"testing"

	"github.com/sliceproof/sliceproof/test/knownbug"
)

func TestARowOfASumAndAnAverageIsRefused(t *testing.T) {
	knownbug.Expect(t, "KN8")
	try(t, Options{}, map[string]trial{"with no label": {pair, "amount,age\n15,20\n25,30\n35,43\n75,31\n", "refused: line 5"}})
}

func TestASortedParquetFileGivesNoIDAnothersRow(t *testing.T) {
	knownbug.Expect(t, "VC8")
	if got, err := readFile(t, "testdata/range-sorted.parquet", one("amount", "FP64")); err == nil && got != "\n5[30]\n3[20]\n1[10]" {
		t.Errorf("got %q", got)
	}
}
