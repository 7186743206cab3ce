package csvinput

import (
	"fmt"
	"io"
	"runtime"
	"strings"
	"testing"
	"testing/iotest"

	"golang.org/x/text/encoding/unicode"

	"github.com/sliceproof/sliceproof/receipt"
)

func one(name, datatype string, vocabulary ...string) receipt.Port {
	return receipt.Port{Name: name, Datatype: datatype, Shape: []int{1, 1}, Vocabulary: vocabulary}
}

func wide(name, datatype string, columns ...string) receipt.Port {
	return receipt.Port{Name: name, Datatype: datatype, Shape: []int{1, 2}, Columns: columns}
}

var (
	pair     = []receipt.Port{wide("x", "FP32", "amount", "age")}
	pipeline = []receipt.Port{one("amount", "FP32"), one("região", "BYTES", "São Paulo", "Total", "north")}
	single   = []receipt.Port{one("x", "FP32")}
)

// read returns each request's ID and values, or else the error. It gives the file a byte at a time.
func read(inputs []receipt.Port, file string, options Options) string {
	var rows []string
	err := Read(iotest.OneByteReader(strings.NewReader(file)), receipt.PortsCard(inputs, nil), options, func(_ int, r *receipt.Request) error {
		row := r.ID
		for _, t := range r.Inputs {
			if t.Datatype == "BYTES" {
				row += fmt.Sprintf("%q", t.Text)
			} else {
				row += fmt.Sprint(t.Data)
			}
		}
		rows = append(rows, row)
		return nil
	})
	if err != nil {
		return "refused: " + err.Error()
	}
	return strings.Join(rows, " ")
}

type trial struct {
	inputs []receipt.Port
	file   string
	want   string // the rows, or "refused: " and a part of the error
}

func try(t *testing.T, options Options, trials map[string]trial) {
	t.Helper()
	for name, c := range trials {
		got := read(c.inputs, c.file, options)
		if part, refused := strings.CutPrefix(c.want, "refused: "); got != c.want && !(refused && strings.Contains(got, part)) {
			t.Errorf("%s: got %s, want %s", name, got, c.want)
		}
	}
}

func TestColumnsGoByName(t *testing.T) {
	typed := []receipt.Port{one("make", "BYTES"), one("age", "INT64"), one("urban", "BOOL")}
	cased := []receipt.Port{wide("x", "FP32", "a", "A")}
	try(t, Options{}, map[string]trial{
		"another order":     {pair, "age,id,amount\n1,c-1,5\n", "c-1[5 1]"},
		"a spare column":    {typed, "age,label,urban,make\n7,1,True,VW\n", `["VW"][7][1]`},
		"an input id":       {[]receipt.Port{one("id", "INT64")}, "ID\n4\n", "4[4]"},
		"names by case":     {cased, "A,a\n1,2\n", "[2 1]"},
		"either name":       {[]receipt.Port{wide("x", "FP32", "ab", "AB")}, "Ab,c\n1,2\n", `refused: "Ab" could be either`},
		"a missing column":  {pair, "id,amount,Alter\nc,1,2\n", `refused: line 1: no column is named "age"; the columns are "id" "amount" "Alter"`},
		"a repeated column": {pair, "age,amount,age\n1,2,3\n", `refused: line 1: two columns are named "age"`},
		"two spellings":     {pair, "Age,amount,AGE\n1,2,3\n", `refused: two columns are named "age"`},
		"two IDs":           {pair, "id,age,amount,id\n1,2,3,4\n", `refused: two columns are named "id"`},
		"an unnamed column": {pair, ",amount,age\n0,1,2\n", "refused: line 2: column 1 has no name"},
		"no header":         {pair, "1,2\n3,4\n", `refused: line 1: no column is named "amount" "age"`},
		"no names":          {[]receipt.Port{wide("x", "FP32")}, "a,b\n1,2\n", "refused: add --columns-in-order"},
	})
}

func TestColumnsInOrder(t *testing.T) {
	vector, words := []receipt.Port{wide("x", "FP32")}, []receipt.Port{wide("word", "BYTES")}
	mixed := []receipt.Port{one("amount", "FP32"), wide("past", "FP32"), one("age", "FP32")}
	vectors := []receipt.Port{wide("paid", "FP32"), wide("owed", "FP32")}
	const noHeader = "refused: line 1: the first line must name the columns"
	try(t, Options{InOrder: true}, map[string]trial{
		"around an ID":            {vector, "a,id,b\n0.5,c-1,\n", "c-1[0.5 NaN]"},
		"beside names":            {mixed, "p,AGE,amount,q\n7,1,5,8\n", "[5][7 8][1]"},
		"names still count":       {pair, "age,amount\n1,5\n", "[5 1]"},
		"semicolons and a title":  {vector, "March\na;b\n1,5;2\n", "[1.5 2]"},
		"numbers beside an ID":    {vector, "id,0,1\nc-1,3,4\n", "c-1[3 4]"},
		"named strings":           {words, "word 1,word 2\nblue,van\n", `["blue" "van"]`},
		"another width":           {vector, "a,b,label\n1,2,3\n", "refused: line 1: the model takes 2 values, and the table has 3"},
		"an ID for a value":       {vector, "ID,a\n17,2\n", "refused: takes 2 values, and the table has 1"},
		"an index for a value":    {vector, ",a\n0,2\n", "refused: takes 2 values, and the table has 1"},
		"no header":               {vector, "1,2\n3,4\n", noHeader},
		"a claim of gaps":         {vector, "NA,null\n3,4\n", noHeader},
		"a claim of sums":         {vector, "$5,\"1,200\"\n3,4\n", noHeader},
		"a claim with a gap":      {vector, "1,\n3,4\n", "refused: line 1"},
		"a claim with a space":    {vector, "1, 2\n3, 4\n", noHeader},
		"a claim with a bad cell": {vector, "two,2\n3,4\n", noHeader},
		"a claim of strings":      {words, "red,car\nblue,van\n", noHeader},
		"the only value":          {single, "id,amount\nc-1,5\n", `refused: no column is named "x"`},
		"a lone bad cell":         {single, "NA\n5\n", `refused: no column is named "x"`},
		"a lone string":           {[]receipt.Port{one("x", "BYTES")}, "x-ray\nscan\n", `refused: no column is named "x"`},
		"a claim of bad cells":    {vector, "NA,NA\n3,4\n", "refused: line 1"},
		"numbered out of order":   {vector, "X_1,X_0\n1,2\n", `refused: "X_0" comes after a higher number`},
		"vectors in order":        {vectors, "paid_1,paid_2,owed_1,owed_2\n1,2,3,4\n", "[1 2][3 4]"},
		"vectors out of order":    {vectors, "Owed_1,Owed_2,paid_1,paid_2\n3,4,1,2\n", `refused: "Owed_1" is where the model takes "paid"`},
		"a string like a name":    {words, "word of mouth,car\nblue,van\n", noHeader},
	})
}

func TestTablesAsPeopleSaveThem(t *testing.T) {
	const plain = "id,amount,região\nc-1,1.5,São Paulo\nc-2,-2,\"a\rb\"\n"
	utf16 := func(order unicode.Endianness) string {
		text, _ := unicode.UTF16(order, unicode.UseBOM).NewEncoder().String(plain)
		return text
	}
	trials := map[string]trial{}
	for name, file := range map[string]string{
		"plain":                 plain,
		"semicolons":            strings.ReplaceAll(plain, ",", ";"),
		"tabs":                  strings.ReplaceAll(plain, ",", "\t"),
		"bars":                  strings.ReplaceAll(plain, ",", "|"),
		"decimal commas":        strings.NewReplacer(",", ";", ".", ",").Replace(plain),
		"quoted decimal commas": strings.Replace(plain, "1.5", `"1,5"`, 1),
		"case and spaces":       strings.Replace(plain, "id,amount,região", "ID, Amount\u00a0,REGIA\u0303O ", 1),
		"empty rows":            "\n,,\n" + strings.ReplaceAll(plain, "\n", "\n\n  \n,,\n"),
		"titles":                "sep=,\nClaims,,\nExported,2027-01-08,by the 5\" robot\n\n" + plain,
		"trailing separators":   strings.ReplaceAll(plain, "\n", ",\n"),
		"a byte order mark":     "\ufeff" + strings.Replace(plain, "id", `"id"`, 1),
		"UTF-16LE":              utf16(unicode.LittleEndian),
		"UTF-16BE":              utf16(unicode.BigEndian),
		"CRLF":                  strings.ReplaceAll(plain, "\n", "\r\n"),
		"carriage returns":      strings.ReplaceAll(plain, "\n", "\r"),
	} {
		trials[name] = trial{pipeline, file, `c-1[1.5]["São Paulo"] c-2[-2]["a\rb"]`}
	}
	try(t, Options{}, trials)
}

func TestWhatCouldBeMisreadIsRefusedWithItsLine(t *testing.T) {
	keyed := []receipt.Port{{Name: "x", Datatype: "FP32", Shape: []int{1, 2}, Columns: []string{"a", "b"}, Readings: []receipt.Reading{{Key: 4}}}}
	try(t, Options{}, map[string]trial{
		"Windows-1252":            {[]receipt.Port{one("town", "BYTES")}, "town\nRio\nS\xe3o\n", `refused: line 3, column "town": it is not UTF-8`},
		"that in the header":      {pipeline, "amount,regi\xe3o\n1,north\n", "refused: line 1: it is not UTF-8"},
		"that in a spare column":  {pair, "amount,age,note\n1,2,S\xe3o\n", "[1 2]"},
		"UTF-16 with no mark":     {single, "x\x00\n\x001\x00\n\x00", "refused: line 1: it is not UTF-8"},
		"a short row":             {pair, "amount,age\n1\n", "refused: line 2 has 1 cells, and the header has 2"},
		"an unquoted comma":       {pair, "amount,age\n1,5,\n", "refused: line 2 has 3 cells"},
		"an open quote":           {pair, "amount,age\n1,2\n\"3,4\n", "refused: line 3"},
		"an empty ID":             {pair, "id,amount,age\n,1,2\n", `refused: line 2, column "id"`},
		"totals as an ID":         {pair, "id,amount,age\nc,1,2\nTotal,1,2\nd,1,2\n", `refused: line 3, column "id": it looks like a row of totals`},
		"totals in a spare cell":  {pair, "who,amount,age\nc,1,2\nGrand total:,1,2\n\n", "refused: line 3: it looks like a row of totals"},
		"totals with no label":    {pair, "amount,age\n0.1,30\n0.2,41\n0.3,71\n", "refused: line 4 has the sums of the rows above it"},
		"a sum beside gaps":       {pipeline, "amount,região\n5,north\n,north\n-1,north\n2,north\n6,\n", "refused: line 6 has the sums"},
		"a sum with an ID":        {pair, "id,amount,age\na,1,3\nb,2,4\nc,3,7\n", "a[1 3] b[2 4] c[3 7]"},
		"a sum with a category":   {pipeline, "amount,região\n1,a\n1,a\n1,a\n3,a\n", `[1]["a"] [1]["a"] [1]["a"] [3]["a"]`},
		"a sum in one column":     {pair, "amount,age\n1,1\n1,1\n1,1\n3,1\n", "[1 1] [1 1] [1 1] [3 1]"},
		"counting":                {single, "x\n1\n2\n3\n", "[1] [2] [3]"},
		"a row twice":             {append(pair, single...), "amount,age,x\n1,2,3\n1,2,3\n", "[1 2][3] [1 2][3]"},
		"a category called total": {pipeline, "região,amount\nTotal,1\n", `[1]["Total"]`},
		"a claim above":           {pair, "1,2\namount,age\n3,4\n", "refused: line 1 stands above the header"},
		"the header again":        {pair, "amount,age\n1,2\namount,age\n", "refused: line 3 repeats the header"},
		"empty cells with no ID":  {pair, "amount,age\n1,2\n,\n3,4\n", "refused: line 3 has only empty cells"},
		"those at the end":        {pair, "amount,age\n1,2\n,\n", "[1 2]"},
		"those, if they score":    {keyed, "a,b\n1,2\n,\n", "refused: line 3 has only empty cells"},
		"a blank row":             {single, "x\n1\n\n5\n", "refused: line 3 is blank"},
		"a blank first row":       {single, "x\r\n\r\n5\r\n", "refused: line 2 is blank"},
		"a blank last row":        {single, "x\n1\n\n", "refused: line 3 is blank"},
		"a quoted gap":            {single, "x\n1\n\"\"\n5", "[1] [NaN] [5]"},
		"a cell of three lines":   {[]receipt.Port{one("x", "BYTES")}, "x\n\"a\n\nb\"\nc\n", `["a\n\nb"] ["c"]`},
		"an empty file":           {pair, "\n", ""},
	})
}

func TestValues(t *testing.T) {
	count := []receipt.Port{one("n", "INT64"), one("x", "FP64")}
	try(t, Options{}, map[string]trial{
		"gaps":                    {pair, "amount,age\nNA,NaN\n,1\n", "[NaN NaN] [NaN 1]"},
		"a missing string":        {[]receipt.Port{one("a", "BYTES", "nan"), one("b", "BYTES", "", "no"), one("x", "FP32")}, "a,b,x\n,,1\n", `["nan"][""][1]`},
		"a blank or a gap":        {[]receipt.Port{one("b", "BYTES", "", "nan"), one("x", "FP32")}, "b,x\nnan,1\n,1\n", `refused: line 3, column "b": a missing value could be`},
		"spaces":                  {pipeline, "id, amount, região\n c , 1 , north\n", `c[1][" north"]`},
		"truth values as numbers": {count, "n,x\nTrue,FALSE\nfalse,True\n", "[1][0] [0][1]"},
		"a letter as a number":    {count, "n,x\n1,F\n", `refused: line 2, column "x"`},
		"a minus sign":            {pair, "amount,age\n\u22121,2\n", "[-1 2]"},
		"a word":                  {pair, "amount,age\n1,2\n3,four\n", `refused: line 3, column "age": "four" is not`},
		"an infinity":             {pair, "amount,age\ninf,2\n", `refused: line 2, column "amount"`},
		"an integer with a point": {count, "n,x\n3.0,1\n", "[3][1]"},
		"an integer in thousands": {count, "n,x\n3.000,1\n", `refused: line 2, column "n"`},
		"a missing integer":       {count, "n,x\n,1\n", `refused: line 2, column "n"`},
		"an inexact integer":      {count, "n,x\n9007199254740993,1\n", `refused: line 2, column "n"`},
		"points among commas":     {pair, "amount,age\n1.234,2\n", "[1.234 2]"},
		"a mark shown later":      {pair, "amount;age\n1,234;2\n1;0,125\n", "[1.234 2] [1 0.125]"},
		"a mark never shown":      {pair, "amount;age\n1;2\n1.234;2\n", `refused: line 3, column "amount": "1.234" may be in thousands`},
		"a quoted thousand":       {pair, "amount,age\n\"1,234\",2\n", `refused: "1,234" may be in thousands`},
		"both marks":              {pair, "amount;age\n1.234;2\n1,5;2\n", `refused: line 3, column "amount": "1,5" has another decimal mark`},
		"both in one number":      {pair, "amount;age\n1.234,5;2\n", `refused: "1.234,5" is not a value`},
	})
	try(t, Options{Decimal: ','}, map[string]trial{
		"a mark that is given": {pair, "amount;age\n1,234;2\n", "[1.234 2]"},
		"and another":          {pair, "amount;age\n1.234;2\n", "refused: another decimal mark"},
	})
}

// The receipts of a card of format 1 were made when an empty cell was always the empty string.
func TestAnOldCardKeepsItsEmptyStrings(t *testing.T) {
	card := &receipt.Card{Format: 1, Inputs: []receipt.Port{one("a", "BYTES", "nan")}}
	var got []string
	err := Read(strings.NewReader("id,a\nc,\n"), card, Options{}, func(_ int, r *receipt.Request) error { got = r.Inputs[0].Text; return nil })
	if err != nil || len(got) != 1 || got[0] != "" {
		t.Errorf("got %q and %v", got, err)
	}
}

func TestMemoryGrowsNoFasterThanTheFile(t *testing.T) {
	allocated := func(n int) float64 {
		port := receipt.Port{Name: "x", Datatype: "FP32", Shape: []int{1, n}}
		for i := range n {
			port.Columns = append(port.Columns, fmt.Sprint("column ", i))
		}
		file := "title\n" + strings.ToUpper(strings.Join(port.Columns, ";")) + "\n" + strings.Repeat("1;", n-1) + "1" + strings.Repeat("\n ", n)
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		got := read([]receipt.Port{port}, file, Options{})
		runtime.ReadMemStats(&after)
		if len(got) != 2*n+1 {
			t.Fatalf("%.200s", got)
		}
		return float64(after.TotalAlloc - before.TotalAlloc)
	}
	if small, large := allocated(2000), allocated(32000); large > 32*small {
		t.Errorf("16 times the file takes %.0f times the memory", large/small)
	}
}

// endless repeats a text for ever, and counts what is read of it.
type endless struct {
	text string
	read int
}

func (e *endless) Read(p []byte) (int, error) {
	if e.read > 2*maxRowBytes {
		return 0, io.EOF
	}
	for i := range p {
		p[i], e.read = e.text[e.read%len(e.text)], e.read+1
	}
	return len(p), nil
}

func TestARowPastTheLimitsIsRefusedBeforeItsEnd(t *testing.T) {
	for _, c := range []struct {
		start, rest, want string
		most              int
	}{
		{"", ",", "line 1 has over 100000 more cells", 2 * maxSpare},
		{"title\n", ",", "line 2 has over 100000 more cells", 2 * maxSpare},
		{"x\n1\n", "\"a\",", "line 3 has over 100000 more cells", 5 * maxSpare},
		{"x;y\n1;2\n\"", "a", "line 3 is in a row of over 64 MiB", maxRowBytes + 1<<16},
	} {
		rest := &endless{text: c.rest}
		err := Read(io.MultiReader(strings.NewReader(c.start), rest), receipt.PortsCard(single, nil), Options{}, func(int, *receipt.Request) error { return nil })
		if err == nil || !strings.Contains(err.Error(), c.want) || rest.read > c.most {
			t.Errorf("after %q and %d bytes of %q: %.200v", c.start, rest.read, c.rest, err)
		}
	}
	spare := strings.Repeat(",", maxSpare)
	try(t, Options{}, map[string]trial{"at the limit": {single, "x" + spare + "\n1" + spare + "\n2" + spare, "[1] [2]"}})
}

func TestRowsAreInDoubtUntilANumberShowsTheDecimalMark(t *testing.T) {
	var inDoubt bool
	var seen []bool
	file := strings.NewReader("id;amount;age\na;7;1\nb;1,250;2\nc;3;3\nd;2,5;4\ne;9,750;5\n")
	err := Read(file, receipt.PortsCard(pair, nil), Options{InDoubt: &inDoubt}, func(int, *receipt.Request) error {
		seen = append(seen, inDoubt)
		return nil
	})
	if got := fmt.Sprint(seen); err != nil || got != "[false true true false false]" {
		t.Errorf("got %s, and %v", got, err)
	}
}

// Removing a first row of totals gives every claim another number, so none may have been sent by then.
func TestRowsAreInDoubtWhileTheFirstMayBeTheirTotal(t *testing.T) {
	const claims = "2;30\n-3;41\n5;20\n7;50\n"
	for first, want := range map[string]string{
		"11;141": "[true true true true true] line 2 has the sums of the rows below it",
		"4;35":   "[true true true false false] <nil>",
	} {
		var inDoubt bool
		var seen []bool
		err := Read(strings.NewReader("amount;age\n"+first+"\n"+claims), receipt.PortsCard(pair, nil), Options{InDoubt: &inDoubt}, func(int, *receipt.Request) error {
			seen = append(seen, inDoubt)
			return nil
		})
		if got := fmt.Sprint(seen, " ", err); !strings.HasPrefix(got, want) {
			t.Errorf("after %s: got %s", first, got)
		}
	}
}
