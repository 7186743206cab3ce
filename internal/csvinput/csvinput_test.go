package csvinput

import (
	"io"
	"strings"
	"testing"

	"github.com/sliceproof/sliceproof/receipt"
)

func TestRequests(t *testing.T) {
	one := func(name, datatype string) receipt.Port {
		return receipt.Port{Name: name, Datatype: datatype, Shape: []int{1, 1}}
	}
	vector := []receipt.Port{{Name: "x", Datatype: "FP32", Shape: []int{1, 2}}}
	named := []receipt.Port{one("make", "BYTES"), one("age", "INT64"), one("urban", "BOOL")}
	wide := func(name, datatype string) receipt.Port {
		return receipt.Port{Name: name, Datatype: datatype, Shape: []int{1, 2}}
	}
	single, pair := []receipt.Port{one("x", "FP32")}, []receipt.Port{one("amount", "FP32"), one("age", "FP32")}
	mixed := []receipt.Port{one("amount", "FP32"), one("age", "FP32"), wide("past", "FP32")}
	vectors, words := []receipt.Port{wide("paid", "FP32"), wide("owed", "FP32")}, []receipt.Port{wide("word", "BYTES")}
	for name, c := range map[string]struct {
		inputs []receipt.Port
		file   string
		want   []string // parts of the requests, in order, or of the error
	}{
		"in order":        {vector, "a,id,b\n0.5,c-1,\n", []string{`"id":"c-1"`, `"data":[0.5,null]`}},
		"by name":         {named, "\ufeffage,label,urban,make\n7,1,True,VW\n", []string{`["VW"]`, `[7]`, `[true]`}},
		"an input id":     {[]receipt.Port{one("id", "INT64")}, "id\n4\n", []string{`{"inputs"`, `[4]`}},
		"a bad cell":      {vector, "a,b\n1,2\n3,four\n", []string{`line 3, column "b": "four" is not`}},
		"an infinity":     {vector, "a,b\ninf,2\n", []string{`line 2, column "a"`}},
		"a missing int":   {named, "age,urban,make\n,1,VW\n", []string{`line 2, column "age"`}},
		"an inexact int":  {named, "age,urban,make\n9007199254740993,1,VW\n", []string{`line 2, column "age"`}},
		"an empty ID":     {vector, "id,a,b\n,1,2\n", []string{`line 2, column "id"`}},
		"a short row":     {vector, "a,b\n1\n", []string{"line 2", "wrong number of fields"}},
		"another width":   {vector, "a,b,label\n1,2,3\n", []string{"takes 2 values", "3 columns"}},
		"no header":       {vector, "1,2\n3,4\n", []string{"must name the columns"}},
		"a misspelt name": {named, "age,Urban,make\n7,1,VW\n", []string{`no column is named for the input "urban"`}},
		"a name twice":    {named, "age,urban,make,age\n7,1,VW,8\n", []string{`two columns are named "age"`}},

		"names in capitals":       {pair, "AGE,AMOUNT\n1,5\n", []string{`no column is named for the input "amount"`}},
		"no input's name":         {pair, "claim_number,Amount\n1,5\n", []string{`no column is named for the input "amount"`}},
		"names beside a vector":   {mixed, "p,age,amount,q\n7,1,5,8\n", []string{`[5]`, `[1]`, `[7,8]`}},
		"capitals beside it":      {mixed, "AGE,AMOUNT,p,q\n1,5,7,8\n", []string{`no column is named for the input "amount"`}},
		"vectors in order":        {vectors, "paid_1,paid_2,owed_1,owed_2\n1,2,3,4\n", []string{`[1,2]`, `[3,4]`}},
		"numbered out of order":   {vector, "X_1,X_0\n1,2\n", []string{`"X_0" comes after a higher number`}},
		"an ID for a value":       {vector, "ID,a\n17,2\n", []string{`"ID" is where the model takes "x"`}},
		"a mark before a quote":   {vector, "\ufeff\"a\",\"b\"\n1,2\n", []string{`[1,2]`}},
		"vectors out of order":    {vectors, "Owed_1,Owed_2,paid_1,paid_2\n3,4,1,2\n", []string{`"Owed_1" is where the model takes "paid"`}},
		"the only value":          {single, "id,amount\nc-1,5\n", []string{`no column is named for the input "x"`}},
		"a lone bad cell":         {single, "NA\n5\n", []string{`no column is named for the input "x"`}},
		"a lone string":           {[]receipt.Port{one("x", "BYTES")}, "x-ray\nscan\n", []string{`no column is named for the input "x"`}},
		"a claim of bad cells":    {vector, "NA,NA\n3,4\n", []string{`two columns are named "NA"`}},
		"a claim of gaps":         {vector, "NA,null\n3,4\n", []string{"must name the columns"}},
		"a claim of sums":         {vector, "$5,\"1,200\"\n3,4\n", []string{"must name the columns"}},
		"a string like a name":    {words, "word of mouth,car\nblue,van\n", []string{"must name the columns"}},
		"two IDs":                 {vector, "id,a,id\n1,2,3\n", []string{`two columns are named "id"`}},
		"a claim with a gap":      {vector, "1,\n3,4\n", []string{"must name the columns"}},
		"a claim with a space":    {vector, "1, 2\n3, 4\n", []string{"must name the columns"}},
		"a claim with a bad cell": {vector, "NA,2\n3,4\n", []string{"must name the columns"}},
		"a claim of strings":      {words, "red,car\nblue,van\n", []string{"must name the columns"}},
		"named strings":           {words, "word 1,word 2\nblue,van\n", []string{`["blue","van"]`}},
		"numbers beside an ID":    {vector, "id,0,1\nc-1,3,4\n", []string{`[3,4]`}},
		"a blank row":             {single, "x\n1\n\n5\n", []string{"line 3 is blank"}},
		"a blank first row":       {single, "x\r\n\r\n5\r\n", []string{"line 2 is blank"}},
		"a blank last row":        {single, "x\n1\n\n", []string{"line 3 is blank"}},
		"a quoted gap":            {single, "x\n1\n\"\"\n5", []string{`[1]`, `[null]`, `[5]`}},
		"a cell of three lines":   {[]receipt.Port{one("x", "BYTES")}, "x\n\"a\n\nb\"\nc\n", []string{`["a\n\nb"]`, `["c"]`}},
		"a blank line among rows": {vector, "a,b\n1,2\n\n3,4\n\n", []string{`[1,2]`, `[3,4]`}},
	} {
		t.Run(name, func(t *testing.T) {
			requests := Requests(strings.NewReader(c.file), c.inputs)
			defer requests.Close()
			read, err := io.ReadAll(requests)
			got := string(read)
			if err != nil {
				got = err.Error()
			}
			rest := got
			for _, part := range c.want {
				var found bool
				_, rest, found = strings.Cut(rest, part)
				if !found {
					t.Fatalf("got %s, which lacks %s", got, part)
				}
			}
		})
	}
}
