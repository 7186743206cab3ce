package strictjson

import (
	"bytes"
	"encoding/json"
	"reflect"
	"strings"
	"testing"
)

// restore puts lifted arrays back into decoded JSON.
func restore(v any, arrays Arrays) any {
	switch v := v.(type) {
	case map[string]any:
		for key, value := range v {
			v[key] = restore(value, arrays)
			text, _ := json.Marshal(value)
			if lifted := arrays.Get(bytes.Replace(text, []byte("/"), []byte(`\/`), 1)); key == "data" && lifted != nil {
				var values []any
				for _, x := range lifted {
					values = append(values, x)
				}
				v[key] = values
			}
		}
	case []any:
		for i := range v {
			v[i] = restore(v[i], arrays)
		}
	}
	return v
}

func FuzzLiftingChangesNoMeaning(f *testing.F) {
	for _, data := range []string{
		`[1, -0.5e+3 ,0,2E-2]`, `[]`, `[1,]`, `[,1]`, `[01]`, `[+1]`, `[.5]`, `[5.]`, `[1e]`, `[-]`, `[0x10]`, `[1 2]`, `[1e999]`,
		`[NaN]`, `[null]`, `[[1]]`, `[1`, `[1]]`, `["\/0"]`, `[1],"a":{"data":[2]}`, `[1],"b":"data"`, `"data":[1]`, "[\v1]",
	} {
		f.Add(`{"data" : ` + data + `}`)
	}
	f.Add(`["data":[1]]`)
	f.Add(strings.Repeat("[", 9999) + `{"data":[1]}` + strings.Repeat("]", 9999)) // one deeper than package json goes
	f.Add(`{"a":"\"data\":[1]"}`)
	f.Fuzz(func(t *testing.T, text string) {
		if strings.Contains(text, `"/`) {
			t.Skip("once decoded, it would look like a stub to this test")
		}
		rest, arrays := Lift([]byte(text), "data")
		var want, got any
		wantErr, gotErr := json.Unmarshal([]byte(text), &want), json.Unmarshal(rest, &got)
		if (wantErr == nil) != (gotErr == nil) || wantErr == nil && !reflect.DeepEqual(restore(got, arrays), want) {
			t.Errorf("%s became %s and %v", text, rest, arrays)
		}
	})
}

func TestOnlyAStubNamesAnArray(t *testing.T) {
	rest, arrays := Lift([]byte(`[{"data":[1,2]}, {"data":["/0"]}, {"data": [3]}]`), "data")
	var values []struct{ Data json.RawMessage }
	if err := json.Unmarshal(rest, &values); err != nil {
		t.Fatal(err)
	}
	for i, want := range [][]float64{{1, 2}, nil, {3}} {
		if got := arrays.Get(values[i].Data); !reflect.DeepEqual(got, want) {
			t.Errorf("%s names %v", values[i].Data, got)
		}
	}
	if rest, arrays = Lift([]byte(`[{"data":[1]}, {"data":["\/0"]}]`), "data"); arrays != nil {
		t.Errorf("a forged stub is in %s", rest)
	}
}
