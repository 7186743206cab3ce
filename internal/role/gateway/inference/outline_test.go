package inference

import "testing"

func FuzzAnOutlineHasTheCallsOwnIDAndRows(f *testing.F) {
	const tensor = `"name": "x", "datatype": "FP32", "shape": [2, 1]`
	for _, body := range []string{
		`{"id": "a", "inputs": [{` + tensor + `, "data": [1, 2]}]}`,
		`{"inputs": [{"data" : [[1], [null]], ` + tensor + `}, {` + tensor + `, "data": []}], "id": "\u0061"}`,
		`{"id": "data", "inputs": [{"name": "\"data", "datatype": "BYTES", "shape": [2, 1], "data": [["id"], ["data"]]}]}`,
	} {
		if o, ok := outlineInference("m", []byte(body), ""); !ok || o.Rows != 2 {
			f.Errorf("%s has the outline %+v", body, o)
		}
		f.Add([]byte(body), "")
	}
	f.Fuzz(func(t *testing.T, body []byte, length string) {
		o, ok := outlineInference("m", body, length)
		r, _, err := parseInference(body, length)
		if !ok || err != nil || len(r.Inputs) == 0 {
			return
		}
		if shape := r.Inputs[0].Shape; o.ID != r.ID || len(shape) > 0 && o.Rows != shape[0] {
			t.Errorf("%s has the outline %+v", body, o)
		}
	})
}
