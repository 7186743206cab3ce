package csvinput

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/sliceproof/sliceproof/receipt"
)

func TestNoRowPassesForATitle(t *testing.T) {
	const table, above = "id,amount,age\nc,1,2\n", "refused: line 1 stands above the header"
	words := []receipt.Port{one("make", "BYTES", "VW"), one("colour", "BYTES", "red")}
	try(t, Options{}, map[string]trial{
		"a table with semicolons":    {pair, "id;amount;age\na;3;4\n" + table, above},
		"a table with older columns": {pair, "id,office,amount,years\na,north,3,4\n" + table, above},
		"one in another language":    {pair, "Nr\tBetrag\tAlter\na\t3,5\t4\n" + table, "refused: line 2 stands above"},
		"a claim with a bad cell":    {pair, "a,#N/A,4\n" + table, above},
		"a claim with a quote":       {pair, "5\" pipe,3,4\n" + table, above},
		"claims inside a title":      {pair, "\"March\na,3,4\nApril\"\n" + table, "refused: line 2 stands above"},
		"a table of strings":         {words, "VW;red\nmake,colour\nVW,red\n", above},
		"a second header of strings": {words, "make,colour\nVW,red\nColour,Make\nred,VW\n", "refused: line 3 repeats the header"},
		"ordinary titles":            {pair, "2027\nClaims of January 8, 2027\nRows:,120\nAmount\n" + table, "c[1 2]"},
	})
}

func TestQuotesJoinNoRows(t *testing.T) {
	const joined = "refused: line 2 has a quote that joins"
	try(t, Options{}, map[string]trial{
		"ditto marks":        {pair, "id\tnote\tamount\tage\na\t\"\t1\t2\nb\t\"\t3\t4\n", joined},
		"in the last column": {pair, "amount|age|note\n1|2|\"cut sh\n3|4|x\n5|6|a dent of 2\"\n", joined},
		"in the first":       {pair, "note,amount,age\n\"cut sh,1,2\n2\",3,4\n", joined},
		"a real note":        {pair, "id,amount,age,note\na,1,2,\"Dear Sir,\nthe door, the wing, the lamp, and all\n3 May\"\n", "a[1 2]"},
	})
}

func TestTotalsAreRefusedWhereverTheyStand(t *testing.T) {
	const header, rows = "who,amount,age\n", "A,15,2\nB,25,3\nC,35,40\n"
	var counting, walk strings.Builder
	for i := range 50 {
		fmt.Fprintf(&counting, "%d,%d\n", i, 2*i)
		fmt.Fprintf(&walk, "%d,%[1]d\n", 1-2*(i%2))
	}
	for _, claims := range []string{counting.String(), walk.String()} {
		if got := read(pair, "amount,age\n"+claims, Options{}); strings.Count(got, "[") != 50 {
			t.Errorf("claims that are sums by chance: %s", got)
		}
	}
	try(t, Options{}, map[string]trial{
		"first":                {pair, header + "Total,75,45\n" + rows, "refused: line 2: it looks like a row of totals"},
		"first, with no label": {pair, header + ",75,45\n" + rows, "refused: line 2 has the sums"},
		"a subtotal":           {pair, header + rows + "Subtotal,75,45\nD,5,1\n", "refused: line 5: it looks like"},
		"a spreadsheet's":      {pair, header + "North,15,2\nNorth Total,15,2\nSouth,5,1\n", "refused: line 3 has the sums"},
		"one with no label":    {pair, header + rows + ",75,45\nD,5,1\n", "refused: line 5 has the sums"},
		"a footnote":           {pair, header + rows + "Source: the claims system,,\n", "refused: line 5 has no value"},
		"a total loss":         {pair, "loss,id,amount,age\nTotal,a,1,2\nPartial,b,3,4\n", "a[1 2] b[3 4]"},
	})
}

func TestABoundLabelMakesNoClaimOfAnotherRow(t *testing.T) {
	bound := append(pair[:1:1], one("branch", "BYTES"))
	const rows = "branch,amount,age\nNorth,15,2\nNorth,25,3\nNorth,35,40\n"
	try(t, Options{}, map[string]trial{
		"sums":       {bound, rows + "All North,75,45\nSouth,5,1\n", "refused: line 5 has the sums"},
		"a footnote": {bound, rows + "Source: the claims system,,\n", "refused: line 5 has no value"},
	})
}

func TestASearchTriesTheEarlierSpellingOfALineEnd(t *testing.T) {
	note := []receipt.Port{one("note", "BYTES")}
	const file = "id,note\r\na,\"x\r\ny\"\r\nb,z\r\n"
	try(t, Options{}, map[string]trial{"as it is": {note, file, `a["x\r\ny"] b["z"]`}})
	try(t, Options{Search: true}, map[string]trial{"and without": {note, file, `a["x\r\ny"] a["x\ny"] b["z"]`}})
}

func TestCommasBetweenCellsDoNotSettleTheDecimalMark(t *testing.T) {
	const doubt = `refused: "9.500" may be in thousands`
	try(t, Options{}, map[string]trial{
		"a spare decimal comma":  {pair, "amount,age,rate\n9.500,2,1\n3.250,4,\"0,75\"\n", doubt},
		"a spare million":        {pair, "amount,age,limit\n9.500,2,1.000.000\n", doubt},
		"hundreds in the column": {pair, "amount,age\n980,3\n9.500,2\n", doubt},
		"three places":           {pair, "amount,age\n980.000,3\n9.500,2\n", "[980 3] [9.5 2]"},
		"the mark is shown":      {pair, "amount,age\n980,3\n9.500,2.5\n", "[980 3] [9.5 2.5]"},
	})
}

func TestAParquetFileMeansWhatItsMetadataSays(t *testing.T) {
	for _, c := range []struct{ file, column, want string }{
		{"range", "amount", "stored only as a range"},
		{"range-sorted", "amount", "stored only as a range"},
		{"range-fastparquet", "id", "\n1[1]\n3[3]\n5[5]"},
		{"range-fastparquet", "amount", "\n1[10]\n3[20]\n5[30]"},
		{"range-and-column", "amount", "\na[10]\nb[20]\nc[30]"},
		{"range-cut", "amount", `the index "id" does not fit`},
		{"range", "days", "is a duration"},
		{"range", "month", "is a pandas.period"},
		{"duration-polars", "days", "is a duration"},
		{"duration-polars", "amount", "\n[10]\n[20]\n[30]"},
		{"sheet", "text", `"9.500" may be in thousands`},
		{"totals", "amount", "line 4 has the sums"},
		{"double-ids", "amount", `line 2, column "id": it is too long for a float`},
		{"float-ids", "amount", `line 2, column "id": it is too long for a float`},
	} {
		got, err := readFile(t, "testdata/"+c.file+".parquet", one(c.column, "FP64"))
		if err == nil && got != c.want || err != nil && !strings.Contains(err.Error(), c.want) {
			t.Errorf("%s, %s: got %q, %v", c.file, c.column, got, err)
		}
	}
}

func TestNoIDIsDroppedAndNoIndexIsAValue(t *testing.T) {
	try(t, Options{InOrder: true}, map[string]trial{
		"the model takes it too": {append(pair, one("id", "INT64")), "id,amount,age\n1,5,2\n", "1[5 2][1]"},
		"from NumPy":             {pair, "# id,amount,age\n1,5,2\n", "1[5 2]"},
		"an index of pandas":     {[]receipt.Port{wide("x", "FP32")}, "a,__index_level_0__\n1,7\n", "refused: takes 2 values, and the table has 1"},
	})
	file, _ := os.Open("testdata/range-spare.parquet")
	defer file.Close()
	err := Read(file, receipt.PortsCard([]receipt.Port{wide("x", "FP32")}, nil), Options{InOrder: true}, func(int, *receipt.Request) error { return nil })
	if !strings.Contains(fmt.Sprint(err), "the table has 1") {
		t.Errorf("beside a named index: %v", err)
	}
}

func TestARowOfASumAndAnAverageIsRefused(t *testing.T) {
	try(t, Options{}, map[string]trial{
		"with no label":     {pair, "amount,age\n15,20\n25,30\n35,43\n75,31\n", "refused: line 5"},
		"rounded":           {pair, "amount,age\n15,0\n25,30\n35,43\n75,24.33\n", "refused: line 5"},
		"a constant column": {pair, "amount,age\n1,7\n1,7\n1,7\n3,7\n", "[1 7] [1 7] [1 7] [3 7]"},
		"gaps were filled":  {pair, "amount,age\n1,2\n3,6\n5,7\n3,5\n", "[1 2] [3 6] [5 7] [3 5]"},
	})
}
