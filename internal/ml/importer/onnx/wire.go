package onnx

import (
	"errors"
	"fmt"
	"math"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/sliceproof/sliceproof/internal/ml/importer/onnx/pb"
)

// ErrMalformed says that the bytes are not a whole ONNX model.
var ErrMalformed = errors.New("this is not a whole ONNX file: it is cut off, damaged or in another format")

const (
	maxFile  = math.MaxInt32 // protobuf's own limit
	maxDepth = 64

	// A message of two bytes takes hundreds once parsed, so their number is limited. Any other field takes at most
	// twelve times its bytes.
	maxMessages = 1 << 20
)

var errTooLarge = errors.New("the model has more than 2 GiB besides its initializers' raw data, which is the limit")

// parse unmarshals a file that has only one reading.
//
// Protobuf is lenient. It skips a field whose number, wire type or enum value it doesn't know, merges a field that is
// given twice, and drops an integer's excess bits. Libraries differ in these, and no exporter needs them, so the
// bytes are checked against onnx.proto first. That also bounds what unmarshalling allocates.
func parse(file []byte) (*pb.ModelProto, error) {
	m := new(pb.ModelProto)
	err := new(scanner).message(file, m.ProtoReflect().Descriptor(), 0)
	if err != nil {
		return nil, err
	}
	err = proto.Unmarshal(file, m)
	if err != nil || m.IrVersion == nil || len(m.Graph.GetOutput()) == 0 || len(m.OpsetImport) == 0 {
		return nil, ErrMalformed
	}
	return m, nil
}

type scanner struct{ messages int }

func (s *scanner) message(b []byte, message protoreflect.MessageDescriptor, depth int) error {
	s.messages++
	if s.messages > maxMessages || depth > maxDepth {
		return errors.New("the ONNX file has too many parts, or nests them too deeply")
	}
	var seen uint64 // by index, the fields that may not repeat; no message has 64
	for len(b) > 0 {
		number, wire, size := protowire.ConsumeField(b)
		if size < 0 {
			return ErrMalformed
		}
		field, content := message.Fields().ByNumber(number), b[protowire.SizeTag(number):size]
		switch {
		case b[protowire.SizeTag(number)-1] >= 0x80:
			return ambiguous(depth, "%s has a tag that is longer than it needs to be", message.Name())
		case field == nil:
			return ambiguous(depth, "%s has the unknown field %d", message.Name(), number)
		case wire != wireType(field) && !(wire == protowire.BytesType && field.IsList()):
			return ambiguous(depth, "%s has the wrong wire type", field.FullName())
		case seen&slot(field) != 0:
			return ambiguous(depth, "%s is given twice", field.FullName())
		}
		seen |= slot(field)
		if wire == protowire.BytesType {
			content, _ = protowire.ConsumeBytes(content)
		}
		var err error
		if field.Kind() == protoreflect.MessageKind {
			err = s.message(content, field.Message(), depth+1)
		} else if wireType(field) == protowire.VarintType {
			err = checkIntegers(content, field, depth)
		}
		if err != nil {
			return err
		}
		b = b[size:]
	}
	return nil
}

// slot returns the bit of a field that may not repeat. The fields of a oneof share one.
func slot(field protoreflect.FieldDescriptor) uint64 {
	switch {
	case field.IsList():
		return 0
	case field.ContainingOneof() != nil:
		return 1 << field.ContainingOneof().Fields().Get(0).Index()
	}
	return 1 << field.Index()
}

func wireType(field protoreflect.FieldDescriptor) protowire.Type {
	switch field.Kind() {
	case protoreflect.FloatKind:
		return protowire.Fixed32Type
	case protoreflect.DoubleKind:
		return protowire.Fixed64Type
	case protoreflect.StringKind, protoreflect.BytesKind, protoreflect.MessageKind:
		return protowire.BytesType
	}
	return protowire.VarintType
}

// checkIntegers checks that each of some varints is a value of the field's type.
func checkIntegers(b []byte, field protoreflect.FieldDescriptor, depth int) error {
	kind := field.Kind()
	for len(b) > 0 {
		u, n := protowire.ConsumeVarint(b)
		if n < 0 {
			return ErrMalformed
		}
		v, isEnum := int64(u), kind == protoreflect.EnumKind
		overflows := (isEnum || kind == protoreflect.Int32Kind) && v != int64(int32(v))
		if overflows || isEnum && field.Enum().Values().ByNumber(protoreflect.EnumNumber(v)) == nil {
			return ambiguous(depth, "%s has the unknown value %d", field.FullName(), v)
		}
		b = b[n:]
	}
	return nil
}

// ambiguous is the error for bytes that readers may take differently. In the outermost message, they more likely
// show that this is another kind of file.
func ambiguous(depth int, format string, args ...any) error {
	if depth == 0 {
		return fmt.Errorf("%w (%s)", ErrMalformed, fmt.Sprintf(format, args...))
	}
	return invalid(format, args...)
}

func invalid(format string, args ...any) error {
	return fmt.Errorf("the ONNX file is invalid: "+format, args...)
}
