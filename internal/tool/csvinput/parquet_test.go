package csvinput

import (
	"bytes"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"

	"github.com/sliceproof/sliceproof/receipt"
)

func readFile(t *testing.T, path string, inputs ...receipt.Port) (rows string, err error) {
	file, err := os.Open(path)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	err = Read(file, receipt.PortsCard(inputs, nil), Options{}, func(_ int, r *receipt.Request) error {
		rows += "\n" + r.ID
		for _, t := range r.Inputs {
			rows += strings.ReplaceAll(fmt.Sprintf("%v%q", t.Data, t.Text), "[]", "")
		}
		return nil
	})
	return rows, err
}

func TestParquetFilesAreReadByName(t *testing.T) {
	const want = `
7[-1234.5 0.10000000149011612][4e+09][1]["Total"]
8[0.01 NaN][0][0][""]
9[0 -2][1][1]["nan"]`
	for _, writer := range []string{"pandas", "polars", "duckdb"} {
		path := "testdata/" + writer + ".parquet"
		got, err := readFile(t, path, wide("x", "FP64", "paid", "amount"), one("count", "INT64"), one("urgent", "BOOL"), one("region", "BYTES", "Total", "nan"))
		if got != want || err != nil {
			t.Errorf("%s: got %s, %v", writer, got, err)
		}
		for column, refusal := range map[string]string{"day": "of type DATE", "tags": "is nested", "age": "no column is named", "amount": `line 1, column "amount"`} {
			if _, err := readFile(t, path, one(column, "INT64"), one("urgent", "BOOL")); !strings.Contains(fmt.Sprint(err), refusal) {
				t.Errorf("%s, %s: %v", writer, column, err)
			}
		}
	}
}

func TestABoundColumnMayBeOfDates(t *testing.T) {
	const want = `
7["2020-01-02"][1]
8["2020-01-02"][0]
9["2020-01-02"][1]`
	for _, writer := range []string{"pandas", "polars", "duckdb"} {
		got, err := readFile(t, "testdata/"+writer+".parquet", one("day", "BYTES"), one("urgent", "BOOL"))
		if got != want || err != nil {
			t.Errorf("%s: got %s, %v", writer, got, err)
		}
	}
}

func TestADamagedParquetFileCausesNoPanic(t *testing.T) {
	whole, _ := os.ReadFile("testdata/duckdb.parquet")
	path, refused := filepath.Join(t.TempDir(), "damaged.parquet"), 0
	for i := range whole {
		damaged := bytes.Clone(whole)
		damaged[i] ^= 1 << (i % 8)
		if err := os.WriteFile(path, damaged, 0o600); err != nil {
			t.Fatal(err)
		}
		rows, err := readFile(t, path, wide("x", "FP64", "paid", "amount"))
		if err != nil {
			refused++
		} else if strings.Count(rows, "\n") != 3 {
			t.Errorf("a flip in byte %d gave %s", i, rows)
		}
	}
	if refused == 0 {
		t.Error("none was refused")
	}
}

// Spark 4.3 wrote the first two, of one date less another and of datediff. pandas wrote the last, after frame.loc["Total"] = frame.sum().
func TestSparksIntervalsAndTotalsOfFloat32AreRefused(t *testing.T) {
	for name, want := range map[string]string{"spark-interval": "interval day", "spark-datediff": "<nil>", "totals32": "has the sums"} {
		if _, err := readFile(t, "testdata/"+name+".parquet", wide("x", "FP32", "amount", "days")); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestASearchTriesEachReadingOfANull(t *testing.T) {
	file, err := os.Open("testdata/pandas.parquet")
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	var got []string
	err = Read(file, receipt.PortsCard([]receipt.Port{one("region", "BYTES", "Total", "nan")}, nil), Options{Search: true}, func(line int, r *receipt.Request) error {
		if line == 3 {
			got = append(got, r.Inputs[0].Text...)
		}
		return nil
	})
	if fmt.Sprintf("%q", got) != `["nan" ""]` || err != nil {
		t.Errorf("got %q, %v", got, err)
	}
}

func TestDuckDBsDeltasOfUnsignedIntegersAreRead(t *testing.T) {
	var want strings.Builder
	for i := range 2100 {
		amount := 4e9 - 1e6*float64(i)
		if i == 1 {
			amount = math.NaN()
		} else if i >= 2048 {
			amount = 3e9
		}
		fmt.Fprintf(&want, "\n%d[%v]", 4e9+int64(i), amount)
	}
	if got, err := readFile(t, "testdata/unsigned-duckdb.parquet", one("amount", "FP64")); got != want.String() || err != nil {
		t.Errorf("got %.100s, %v", got, err)
	}
}

func TestALaterStringShowsAParquetFilesDecimalMark(t *testing.T) {
	type row struct {
		Amount string `parquet:"amount"`
	}
	for last, want := range map[string]string{"0.5": "\n[1.25]\n[0.5]<nil>", "7": "may be in thousands"} {
		path := filepath.Join(t.TempDir(), "claims.parquet")
		if err := parquet.WriteFile(path, []row{{"1.250"}, {last}}); err != nil {
			t.Fatal(err)
		}
		if rows, err := readFile(t, path, one("amount", "FP64")); !strings.Contains(fmt.Sprint(rows, err), want) {
			t.Errorf("before %s: got %q, and %v", last, rows, err)
		}
	}
}
