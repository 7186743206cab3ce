package gateway

// This file is the values of the Open Inference Protocol's binary tensors. They are
// little-endian, and each string comes after its length in four bytes.

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"math"
	"strconv"
	"unicode/utf8"

	"github.com/sliceproof/sliceproof/receipt"
)

var valueSize = map[string]int{"BOOL": 1, "INT8": 1, "UINT8": 1, "INT32": 4, "INT64": 8, "FP32": 4, "FP64": 8}

// binaryToJSON rewrites a binary tensor's values as a request file has them. NaN is a missing float.
func binaryToJSON(datatype string, data []byte) (json.RawMessage, error) {
	if datatype == "BYTES" {
		return stringsToJSON(data)
	}
	size := valueSize[datatype]
	if size == 0 {
		return nil, fmt.Errorf("datatype: %.20q is not supported", datatype)
	}
	if len(data)%size != 0 {
		return nil, fmt.Errorf("%d bytes are not a whole number of %s values", len(data), datatype)
	}
	text := []byte("[")
	for i := range len(data) / size {
		if i > 0 {
			text = append(text, ',')
		}
		switch v := decodeNumber(datatype, data[i*size:]); {
		case math.IsInf(v, 0):
			return nil, fmt.Errorf("data[%d]: is %v, and must be finite", i, v)
		case math.IsNaN(v):
			text = append(text, "null"...)
		default:
			text = strconv.AppendFloat(text, v, 'g', -1, 64)
		}
	}
	return append(text, ']'), nil
}

func decodeNumber(datatype string, b []byte) float64 {
	switch datatype {
	case "FP32":
		return float64(math.Float32frombits(binary.LittleEndian.Uint32(b)))
	case "FP64":
		return math.Float64frombits(binary.LittleEndian.Uint64(b))
	case "INT8":
		return float64(int8(b[0]))
	case "INT32":
		return float64(int32(binary.LittleEndian.Uint32(b)))
	case "INT64":
		return float64(int64(binary.LittleEndian.Uint64(b)))
	}
	return float64(b[0])
}

func stringsToJSON(data []byte) (json.RawMessage, error) {
	values := []string{}
	for len(data) > 0 {
		if len(data) < 4 || uint64(binary.LittleEndian.Uint32(data)) > uint64(len(data)-4) {
			return nil, fmt.Errorf("data[%d]: is cut short", len(values))
		}
		end := 4 + int(binary.LittleEndian.Uint32(data))
		if !utf8.Valid(data[4:end]) {
			return nil, fmt.Errorf("data[%d]: is not UTF-8", len(values))
		}
		values, data = append(values, string(data[4:end])), data[end:]
	}
	return json.Marshal(values)
}

func encodeBinary(t receipt.Tensor) (data []byte) {
	for _, s := range t.Text {
		data = append(binary.LittleEndian.AppendUint32(data, uint32(len(s))), s...)
	}
	for _, v := range t.Data {
		switch t.Datatype {
		case "FP32":
			data = binary.LittleEndian.AppendUint32(data, math.Float32bits(float32(v)))
		case "FP64":
			data = binary.LittleEndian.AppendUint64(data, math.Float64bits(v))
		case "INT32":
			data = binary.LittleEndian.AppendUint32(data, uint32(int32(v)))
		case "INT64":
			data = binary.LittleEndian.AppendUint64(data, uint64(int64(v)))
		default:
			data = append(data, byte(int(v)))
		}
	}
	return data
}
