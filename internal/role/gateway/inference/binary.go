package inference

// This file is the values of the Open Inference Protocol's binary tensors. They are
// little-endian, and each string comes after its length in four bytes.

import (
	"encoding/binary"
	"fmt"
	"math"
	"unicode/utf8"

	"github.com/sliceproof/sliceproof/receipt"
)

var valueSize = map[string]int{"BOOL": 1, "INT8": 1, "UINT8": 1, "INT32": 4, "INT64": 8, "FP32": 4, "FP64": 8}

// decodeBinary gives t its values. NaN is a missing float.
func decodeBinary(t *receipt.Tensor, data []byte) (err error) {
	if t.Datatype == "BYTES" {
		t.Text, err = decodeStrings(data)
		return err
	}
	size := valueSize[t.Datatype]
	if size == 0 {
		return fmt.Errorf("datatype: %.20q is not supported", t.Datatype)
	}
	if len(data)%size != 0 {
		return fmt.Errorf("%d bytes are not a whole number of %s values", len(data), t.Datatype)
	}
	t.Data = make([]float64, len(data)/size)
	for i := range t.Data {
		t.Data[i] = decodeNumber(t.Datatype, data[i*size:])
		if math.IsInf(t.Data[i], 0) {
			return fmt.Errorf("data[%d]: is %v, and must be finite", i, t.Data[i])
		}
	}
	return nil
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

func decodeStrings(data []byte) (values []string, _ error) {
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
	return values, nil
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
