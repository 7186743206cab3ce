package onnx

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/x448/float16"

	"github.com/sliceproof/sliceproof/internal/ml/importer/onnx/pb"
)

// A Type is a type of element, numbered as in onnx.proto.
type Type int

// The types that a Tensor can have. Complex numbers and floats of under 16 bits are refused.
const (
	Float    Type = 1
	Uint8    Type = 2
	Int8     Type = 3
	Uint16   Type = 4
	Int16    Type = 5
	Int32    Type = 6
	Int64    Type = 7
	String   Type = 8
	Bool     Type = 9
	Float16  Type = 10
	Double   Type = 11
	Uint32   Type = 12
	Uint64   Type = 13
	BFloat16 Type = 16
	Uint4    Type = 21
	Int4     Type = 22
	Uint2    Type = 25
	Int2     Type = 26
)

// The types of a Value that is not a tensor.
const (
	Maps      Type = -1 // a sequence of maps to floats, as ZipMap gives
	NotTensor Type = -2 // any other
)

// widths holds each type's bits in a file.
var widths = [...]int{
	Float: 32, Uint8: 8, Int8: 8, Uint16: 16, Int16: 16, Int32: 32, Int64: 64, Bool: 8, Float16: 16, Double: 64,
	Uint32: 32, Uint64: 64, BFloat16: 16, Uint4: 4, Int4: 4, Uint2: 2, Int2: 2,
}

func (t Type) bits() int {
	if t < 0 || int(t) >= len(widths) {
		return 0
	}
	return widths[t]
}

// Size returns the bytes that an element takes in Tensor.Data, or 0 if it is not kept there.
func (t Type) Size() int { return (t.bits() + 7) / 8 }

// IsFloat reports whether t is a floating-point type that a Tensor can have.
func (t Type) IsFloat() bool { return t == Float || t == Double || t == Float16 || t == BFloat16 }

func (t Type) signed() bool {
	return t == Int2 || t == Int4 || t == Int8 || t == Int16 || t == Int32 || t == Int64
}

func (t Type) String() string {
	switch t {
	case Float:
		return "float32"
	case Double:
		return "float64"
	case Maps:
		return "a sequence of maps"
	case NotTensor:
		return "not a tensor"
	}
	name, ok := pb.TensorProto_DataType_name[int32(t)]
	if !ok {
		return fmt.Sprintf("type %d", int(t))
	}
	return strings.ToLower(name)
}

// A Tensor is a constant, with exactly the elements that Dims calls for, in row-major order.
type Tensor struct {
	Name    string
	Type    Type
	Dims    []int
	Data    []byte   // little-endian; an integer of under 8 bits is widened to a byte
	Strings []string // instead of Data, if Type is String

	apart File // the raw data of a large initializer, which then has no Data
}

// NewTensorApart returns a tensor whose raw data is read only when that is needed.
func NewTensorApart(typ Type, dims []int, data File) *Tensor {
	return &Tensor{Type: typ, Dims: dims, apart: data}
}

// IsApart reports whether the tensor's elements are still in its file. It then has only its name, its type and its shape.
func (t *Tensor) IsApart() bool { return t.apart != nil }

// Loaded returns the tensor with its elements: t itself, or a copy that has just been read. Its errors are to follow the tensor's name.
func (t *Tensor) Loaded() (*Tensor, error) {
	if t.apart == nil {
		return t, nil
	}
	data, err := readData(t.apart)
	if err != nil {
		return nil, err
	}
	loaded := &Tensor{Name: t.Name, Type: t.Type, Dims: t.Dims}
	return loaded, loaded.setData(data)
}

func readData(file File) ([]byte, error) {
	data, err := ReadAll(file)
	if err != nil {
		return nil, fmt.Errorf("can't be read: %w", err)
	}
	return data, nil
}

// setData takes raw data of the right size.
func (t *Tensor) setData(data []byte) error {
	if t.Type == Bool && slices.ContainsFunc(data, func(b byte) bool { return b > 1 }) {
		return errRange
	}
	if t.Data = data; t.Type.bits() < 8 {
		t.Data = unpack(data, t.Type, t.Len())
	}
	return nil
}

// NewTensor returns the tensor whose i-th element is at(i), which for an integer type is an integer within its range.
// The type is not String, nor a float of 16 bits.
func NewTensor(typ Type, dims []int, at func(i int) float64) *Tensor {
	t := &Tensor{Type: typ, Dims: dims}
	n := Count(dims)
	t.Data = make([]byte, 0, n*typ.Size())
	for i := range n {
		switch v := at(i); typ {
		case Float:
			t.Data = binary.LittleEndian.AppendUint32(t.Data, math.Float32bits(float32(v)))
		case Double:
			t.Data = binary.LittleEndian.AppendUint64(t.Data, math.Float64bits(v))
		default:
			t.Data = appendInteger(t.Data, uint64(int64(v)), typ.Size())
		}
	}
	return t
}

func appendInteger(b []byte, v uint64, size int) []byte {
	for i := range size {
		b = append(b, byte(v>>(8*i)))
	}
	return b
}

// Len returns the number of elements.
func (t *Tensor) Len() int { return Count(t.Dims) }

// At returns an element that is not a string. Integers beyond 2^53 are rounded: Int is exact.
func (t *Tensor) At(i int) float64 {
	switch t.Type {
	case Float:
		return float64(math.Float32frombits(binary.LittleEndian.Uint32(t.Data[4*i:])))
	case Double:
		return math.Float64frombits(binary.LittleEndian.Uint64(t.Data[8*i:]))
	case Float16:
		return float64(float16.Frombits(binary.LittleEndian.Uint16(t.Data[2*i:])).Float32())
	case BFloat16:
		return float64(math.Float32frombits(uint32(binary.LittleEndian.Uint16(t.Data[2*i:])) << 16))
	case Uint64:
		return float64(uint64(t.Int(i)))
	}
	return float64(t.Int(i))
}

// Int returns an element that is an integer or a bool. A uint64 keeps its bits.
func (t *Tensor) Int(i int) int64 {
	size := t.Type.Size()
	var v uint64
	for j, b := range t.Data[i*size:][:size] {
		v |= uint64(b) << (8 * j)
	}
	return extend(v, 8*size, t.Type.signed())
}

// extend returns the integer that is v's low bits.
func extend(v uint64, bits int, signed bool) int64 {
	v <<= 64 - bits
	if signed {
		return int64(v) >> (64 - bits)
	}
	return int64(v >> (64 - bits))
}

// Count returns the number of elements in a shape, or math.MaxInt32 if that is less or a dimension is negative.
func Count(dims []int) int {
	n := int64(1)
	for _, d := range dims {
		if d < 0 || d > math.MaxInt32 {
			return math.MaxInt32
		}
		n = min(n*int64(d), math.MaxInt32)
	}
	return int(n)
}

// layout returns a tensor without its elements, and the bytes that they take in a file.
func layout(p *pb.TensorProto) (*Tensor, int64, error) {
	t := &Tensor{Name: p.GetName(), Type: Type(p.GetDataType()), Dims: mapped(p.Dims, narrow)}
	switch {
	case t.Type.Size() == 0 && t.Type != String:
		return nil, 0, fmt.Errorf("is %v, which is not supported", t.Type)
	case t.Len() == math.MaxInt32 || slices.Contains(t.Dims, math.MaxInt32):
		return nil, 0, errors.New("has a dimension that is negative or too large")
	case p.Segment != nil:
		return nil, 0, errors.New("is in segments, which ONNX Runtime doesn't read")
	}
	return t, (int64(t.Len())*int64(t.Type.bits()) + 7) / 8, nil
}

// readTensor takes the raw data that an outline lacks, or nil. Its errors are to follow the tensor's name.
func readTensor(p *pb.TensorProto, apart File) (*Tensor, error) {
	t, size, err := layout(p)
	if err != nil {
		return nil, err
	}
	if p.GetDataLocation() != pb.TensorProto_DEFAULT || len(p.ExternalData) > 0 {
		return nil, errors.New("is stored in another file: send the model as one file, as model publish does")
	}
	data, used, err := listedData(p)
	switch {
	case err != nil:
		return nil, err
	case used != listed(p) || p.RawData != nil && (used > 0 || t.Type == String):
		return nil, errors.New("has data in two fields, or in one that is not its type's")
	case p.RawData != nil:
		data = p.RawData
	}
	has := int64(len(data))
	if apart != nil {
		has = apart.Size()
	}
	switch {
	case has != size || t.Type == String && used != t.Len():
		return nil, errors.New("has data that don't fit its shape")
	case t.Type == String:
		t.Strings = mapped(p.StringData, text)
	case apart != nil:
		t.apart = apart
	default:
		err = t.setData(data)
	}
	return t, err
}

func text(b []byte) string { return string(b) }

var errRange = errors.New("has a value that is outside its type")

// listed counts the entries of all the fields that list elements.
func listed(p *pb.TensorProto) int {
	return len(p.FloatData) + len(p.DoubleData) + len(p.Int32Data) + len(p.Int64Data) + len(p.Uint64Data) + len(p.StringData)
}

// listedData returns the list that belongs to a tensor's type as raw data, and its length.
func listedData(p *pb.TensorProto) (data []byte, entries int, err error) {
	typ := Type(p.GetDataType())
	switch typ {
	case String:
		return nil, len(p.StringData), nil
	case Float:
		data, err = binary.Append(nil, binary.LittleEndian, p.FloatData)
		return data, len(p.FloatData), err
	case Double:
		data, err = binary.Append(nil, binary.LittleEndian, p.DoubleData)
		return data, len(p.DoubleData), err
	case Int64:
		data, err = binary.Append(nil, binary.LittleEndian, p.Int64Data)
		return data, len(p.Int64Data), err
	case Uint32, Uint64:
		for _, v := range p.Uint64Data {
			if typ == Uint32 && v > math.MaxUint32 {
				return nil, 0, errRange
			}
			data = appendInteger(data, v, typ.Size())
		}
		return data, len(p.Uint64Data), nil
	}
	// An entry is an element, or a byte of packed ones, which exporters write both signed and unsigned.
	for _, v := range p.Int32Data {
		fits := func(signed bool) bool { return extend(uint64(v), 8*typ.Size(), signed) == int64(v) }
		if !fits(typ.signed()) && !(typ.bits() < 8 && fits(false)) {
			return nil, 0, errRange
		}
		data = appendInteger(data, uint64(v), typ.Size())
	}
	return data, len(p.Int32Data), nil
}

// unpack widens n integers of under 8 bits to bytes. The first is in a byte's low bits.
func unpack(packed []byte, typ Type, n int) []byte {
	data, bits := make([]byte, n), typ.bits()
	for i := range data {
		data[i] = byte(extend(uint64(packed[i/(8/bits)]>>(i%(8/bits)*bits)), bits, typ.signed()))
	}
	return data
}

func pack(data []byte, bits int) []byte {
	packed := make([]byte, (len(data)*bits+7)/8)
	for i, v := range data {
		packed[i*bits/8] |= v & (1<<bits - 1) << (i * bits % 8)
	}
	return packed
}
