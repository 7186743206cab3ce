package csvinput

import (
	"fmt"
	"strings"
	"testing"

	"github.com/sliceproof/sliceproof/receipt"
)

// listed is an input that varies in length, with so many values at each position.
func listed(name, datatype string, width int, columns ...string) receipt.Port {
	return receipt.Port{Name: name, Datatype: datatype, Shape: []int{1, receipt.Varying, width}, Lengths: []int{2, 4}, Columns: columns}
}

func TestACellOfAnInputThatVariesIsAList(t *testing.T) {
	tokens := []receipt.Port{listed("tokens", "INT64", 1), one("age", "FP32")}
	named, nested := []receipt.Port{listed("x", "FP32", 2, "billed", "paid")}, []receipt.Port{listed("x", "FP32", 2)}
	try(t, Options{}, map[string]trial{
		"JSON, NumPy and bare": {tokens, "tokens,age\n\"[1, 2,3]\",30\n[ 4  5],31\n6 7 8 9,32\n1,33\n", "[1 2 3][30] [4 5][31] [6 7 8 9][32] [1][33]"},
		"decimal commas":       {append(named, one("age", "FP32")), "paid;billed;age\n[1.234, null];[2, 3];1,5\n", "[2 1.234 3 NaN][1.5]"},
		"lists of lists":       {nested, "id,x\na,\"[[1, 2], [3, 4]]\"\nb,\"[[5. 6.]\n [7. 8.]]\"\n", "a[1 2 3 4] b[5 6 7 8]"},
		"strings":              {[]receipt.Port{listed("x", "BYTES", 1)}, "x\n\"[\"\"a\"\", \"\"b,c\"\"]\"\n", `["a" "b,c"]`},

		"empty":           {tokens, "tokens,age\n[],30\n", `refused: line 2, column "tokens": it must be a list of one or more`},
		"blank":           {tokens, "tokens,age\n,30\n", "refused: it must be a list"},
		"too long":        {tokens, "tokens,age\n1 2 3 4 5,30\n", "refused: its length is 5, and the model takes 1 to 4"},
		"cut short":       {tokens, "tokens,age\n[1 2 ... 9],30\n", "refused: NumPy has left out"},
		"thousands":       {tokens, "tokens;age\n1,234;30\n", "refused: it must be a list"},
		"a gap":           {tokens, "tokens;age\n[1,,2];30\n", "refused: it must be a list"},
		"bare floats":     {named, "billed;paid\n1,5 2,5;1 2\n", "refused: it must be a list"},
		"mixed marks":     {named, "billed;paid\n[1,5 2,5];[1,2,3]\n", "refused: is not a value of type FP32"},
		"unequal columns": {named, "billed,paid\n[1 2],[3]\n", `refused: column "paid": its length is 1, and that of the input's first column is 2`},
		"uneven items":    {nested, "x\n[[1] [2 3 4]]\n", "refused: each of its items must be a list of 2 values"},
		"a flat list":     {nested, "x\n[1 2 3 4]\n", "refused: each of its items must be a list of 2 values"},
	})
}

func TestACommaThatMayBeInsideANumberPartsNoList(t *testing.T) {
	amounts, tokens := []receipt.Port{listed("x", "FP32", 1)}, []receipt.Port{listed("x", "INT64", 1)}
	const doubt = "may be one number or several"
	try(t, Options{}, map[string]trial{
		"thousands":             {amounts, "id|x\na|[1,250.50, 300.00]\n", `refused: line 2, column "x": "1,250.50" ` + doubt},
		"those of integers":     {tokens, "id|x\na|[1,250, 300]\n", "refused: " + doubt},
		"those alone":           {amounts, "id|x\na|[1,250.50]\nb|[20, 30]\n", `refused: line 2, column "x": "1,250.50" ` + doubt},
		"those with a zero":     {amounts, "id|x\na|[1,050.50]\n", "refused: " + doubt},
		"those in a line":       {[]receipt.Port{listed("x", "FP32", 2)}, "id|x\na|[[1,250], [2, 3]]\n", "refused: " + doubt},
		"decimal commas":        {amounts, "id|x\na|[9,5, 3,5]\n", "refused: " + doubt},
		"one among semicolons":  {amounts, "id;x\na;[9,5]\n", "refused: " + doubt},
		"a mark shown later":    {append(amounts, one("age", "FP32")), "x|age\n[9,5]|1\n[2]|1,5\n", `refused: line 2, column "x": "9,5" ` + doubt},
		"compact JSON":          {amounts, "id,x\na,\"[9,5]\"\nb,\"[1,250.5]\"\n", "a[9 5] b[1 250.5]"},
		"that among semicolons": {amounts, "id;x\na;[9,5]\nb;[1,2,3]\n", "a[9 5] b[1 2 3]"},
		"compact tokens":        {tokens, "id;x\na;[101,202]\n", "a[101 202]"},
	})
	try(t, Options{Decimal: ','}, map[string]trial{"a mark that is given": {amounts, "id|x\na|[9,5]\n", "refused: " + doubt}})
	try(t, Options{Decimal: '.'}, map[string]trial{"the other mark": {amounts, "id;x\na;[9,5]\n", "a[9 5]"}})
}

func TestNumbersThatAreJoinedByBareCommasAreNotSplit(t *testing.T) {
	amounts, pairs := []receipt.Port{listed("x", "FP32", 1)}, []receipt.Port{listed("x", "FP32", 2)}
	const doubt = "may be one number or several"
	try(t, Options{Decimal: ','}, map[string]trial{
		"two amounts":           {amounts, "id|x\na|[9,50,3,25]\nb|[7,50]\n", `refused: line 2, column "x": "9,50,3,25" ` + doubt},
		"one that is whole":     {amounts, "id|x\na|[9,5,3]\n", "refused: " + doubt},
		"beside whole refunds":  {amounts, "id|x\na|[5,-2]\nb|[7,5]\n", "refused: " + doubt},
		"JSON that has a point": {amounts, "id|x\na|[9,50,3,25]\nb|[7.5,2]\n", "a[9 50 3 25] b[7.5 2]"},
		"lines of two values":   {pairs, "id|x\na|[[1,2],[3,4]]\n", "a[1 2 3 4]"},
	})
	try(t, Options{}, map[string]trial{
		"among semicolons":      {amounts, "id;x\na;[9,50,3,25]\n", "refused: " + doubt},
		"among commas":          {amounts, "id,x\na,\"[9,50,3,25]\"\n", "a[9 50 3 25]"},
		"a zero that JSON bars": {amounts, "id|x\na|[1,050.00,20.00]\n", "refused: " + doubt},
		"a no-break space":      {amounts, "id|x\na|[1\u00a0250.50]\n", "refused: no unit or separators of thousands"},
	})
}

func TestAListMayBeAsLongAsAnyVersionTakes(t *testing.T) {
	longer := listed("x", "INT64", 1)
	longer.Lengths = []int{5}
	tokens := []receipt.Port{listed("x", "INT64", 1)}
	try(t, Options{Others: []*receipt.Card{receipt.PortsCard([]receipt.Port{longer}, nil)}}, map[string]trial{
		"for the other": {tokens, "x\n1 2 3 4 5\n", "[1 2 3 4 5]"},
		"for neither":   {tokens, "x\n1 2 3 4 5 6\n", "refused: its length is 6, and the model takes 1 to 5"},
	})
}

func TestParquetsListsAreRead(t *testing.T) {
	const want = `
a[101 7 102][1.5 NaN 3][1 2 3 4 5 6]["x" "a,\"b" "]"]
b[5][1234][7 8]["y"]`
	for _, writer := range []string{"arrow", "polars", "duckdb"} {
		path := "testdata/lists-" + writer + ".parquet"
		got, err := readFile(t, path, listed("tokens", "INT64", 1), listed("billed", "FP32", 1), listed("pairs", "FP32", 2), listed("codes", "BYTES", 1))
		if got != want || err != nil {
			t.Errorf("%s: got %s, %v", writer, got, err)
		}
		for column, width := range map[string]int{"empty": 1, "absent": 1, "uneven": 2} {
			if _, err := readFile(t, path, listed(column, "FP32", width)); !strings.Contains(fmt.Sprint(err), fmt.Sprintf("line 2, column %q", column)) {
				t.Errorf("%s, %s: %v", writer, column, err)
			}
		}
	}
}
