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
