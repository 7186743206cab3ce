package session

import (
	"encoding/json/jsontext"
	"math"
	"strconv"

	"github.com/sliceproof/sliceproof/receipt"
)

// terse is json.Marshal for a good verdict with no words, and a test holds it to that. The library's functions are too large for
// a JVM to compile, so they would take twice as long as the checks of a receipt whose seal is known.
func terse(r *receipt.Result) []byte {
	b := append(make([]byte, 0, 1024), `{"kind":"verified","result":{"model_commitment":`...)
	b = appendText(b, r.Model.String())
	b = appendText(append(b, `,"tenant":`...), r.Tenant)
	b = appendText(append(b, `,"id":`...), r.ID)
	b = appendText(append(b, `,"input_commitment":`...), r.InputCommitment.String())
	b = appendList(append(b, `,"outputs":`...), r.Outputs, appendTensor)
	b = appendInt(append(b, `,"security_bits":`...), r.SecurityBits)
	if r.TopReasons != nil {
		b = appendList(append(b, `,"top_reasons":`...), r.TopReasons, appendReason)
	}
	b = appendInt(append(b, `,"row":`...), r.Row)
	b = appendInt(append(b, `,"rows":`...), r.Rows)
	if r.Length > 0 {
		b = appendInt(append(b, `,"length_class":`...), r.Length)
	}
	return append(b, "}}"...)
}

func appendTensor(b []byte, t receipt.Tensor) []byte {
	b = appendText(append(b, `{"name":`...), t.Name)
	b = appendList(append(b, `,"shape":`...), t.Shape, appendInt)
	b = appendText(append(b, `,"datatype":`...), t.Datatype)
	switch b = append(b, `,"data":`...); t.Datatype {
	case "BYTES":
		b = appendList(b, t.Text, appendText)
	case "BOOL":
		b = appendList(b, t.Data, appendBool)
	default:
		b = appendList(b, t.Data, appendNumber)
	}
	return append(b, '}')
}

func appendReason(b []byte, r receipt.Reason) []byte {
	b = appendText(append(b, `{"name":`...), r.Name)
	b = strconv.AppendFloat(append(b, `,"share":`...), float64(r.Share), 'f', -1, 32)
	return append(b, '}')
}

func appendList[T any](b []byte, items []T, appendItem func([]byte, T) []byte) []byte {
	b = append(b, '[')
	for i, item := range items {
		if i > 0 {
			b = append(b, ',')
		}
		b = appendItem(b, item)
	}
	return append(b, ']')
}

func appendText(b []byte, text string) []byte {
	b, _ = jsontext.AppendQuote(b, text) // a verified receipt has only UTF-8
	return b
}

func appendInt(b []byte, n int) []byte { return strconv.AppendInt(b, int64(n), 10) }

func appendBool(b []byte, v float64) []byte {
	if v != 0 && v != 1 {
		return appendNumber(b, v)
	}
	return strconv.AppendBool(b, v == 1)
}

func appendNumber(b []byte, v float64) []byte {
	if math.IsNaN(v) {
		return append(b, "null"...)
	}
	return strconv.AppendFloat(b, v, 'f', -1, 64)
}
