package model

// This file is the compiled model: the form in which a cluster stores a version, and provers load it. After the header
// come the salt, the input and the output, the tensors and the ops. A model whose requests vary in length goes on with
// its length and its shorter programs, which name the constants that an earlier program has. The ports, the count of parameters and the importer's
// version are left to the card, and the names of ops decide nothing.

import (
	"bufio"
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"reflect"
	"slices"

	"github.com/sliceproof/sliceproof/internal/ml/tensor"
	"github.com/sliceproof/sliceproof/internal/zk/cpu"
	"github.com/sliceproof/sliceproof/receipt"
)

// header begins a compiled model. Stores keep these files for good, and cards have their hashes. So a change to the
// encoding needs another header, and either a reader of both or a new protocol. A new kind of op needs neither.
const header = "sliceproof model 2\n"

// kinds numbers the kinds of op. Add to its end only.
var kinds = []reflect.Type{
	reflect.TypeFor[Sum](), reflect.TypeFor[Requantize](), reflect.TypeFor[Steps](), reflect.TypeFor[Table](),
	reflect.TypeFor[Gather](), reflect.TypeFor[Divide](), reflect.TypeFor[Max](), reflect.TypeFor[Forest](),
	reflect.TypeFor[Exponent](), reflect.TypeFor[Shift](), reflect.TypeFor[Curve](), reflect.TypeFor[Softmax](),
}

// Encode writes the compiled model. Equal models give equal bytes.
func (m *Model) Encode(w io.Writer) error {
	c := &coder{out: bufio.NewWriterSize(w, encodeBuffer)}
	c.out.WriteString(header)
	m.code(c)
	return c.out.Flush()
}

// Digest is the SHA-256 of the compiled model. It covers all that decides the codes of the outputs, and every range.
func (m *Model) Digest() [32]byte {
	h := sha256.New()
	m.Encode(scalar{h}) // a hash never fails to write
	return [32]byte(h.Sum(nil))
}

// DigestOf is the Digest of the model that Encode wrote to a file.
func DigestOf(file []byte) [32]byte {
	h := sha256.New()
	for part := range slices.Chunk(file, encodeBuffer) {
		scalar{h}.Write(part)
	}
	return [32]byte(h.Sum(nil))
}

const encodeBuffer = 64 << 10

// scalar leaves the vector registers before each write, since a preemption can make SHA-256 a hundred times slower.
type scalar struct{ io.Writer }

func (s scalar) Write(b []byte) (int, error) {
	cpu.LeaveVectors()
	return s.Writer.Write(b)
}

// Matches reports whether a card is this model's: it has its digest and its ports. A publisher may have named the columns.
func (m *Model) Matches(card *receipt.Card) bool {
	ports := func(inputs, outputs []receipt.Port) []byte {
		inputs = slices.Clone(inputs)
		for i := range inputs {
			inputs[i].Columns = nil
		}
		text, _ := json.Marshal([][]receipt.Port{inputs, outputs}) // which never fails for a card's
		return text
	}
	return m.Digest() == card.Graph && bytes.Equal(ports(m.Inputs, m.Outputs), ports(card.Inputs, card.Outputs))
}

// Decode inverts Encode, and accepts no other spelling. The model has no ports, and does not keep the file.
//
// Any bytes are safe to decode: they take at most 100 times their size, and the result is a straight-line program.
// It is safe to run only if a Builder made it, since the ranges can't be checked. So compare the file's hash with a card's.
func Decode(file []byte) (*Model, error) {
	rest, ok := bytes.CutPrefix(file, []byte(header))
	if !ok {
		return nil, fmt.Errorf("the compiled model does not begin with %q, so this release can't read it", header)
	}
	m, c := &Model{}, &coder{rest: rest, unclaimed: len(rest)}
	if m.code(c); len(c.rest) > 0 {
		c.fail(errors.New("bytes follow its end"))
	}
	if c.err == nil {
		for _, p := range m.Programs() {
			c.err = cmp.Or(c.err, p.checkNames())
		}
	}
	if c.err != nil {
		return nil, fmt.Errorf("the compiled model is malformed: %w", c.err)
	}
	return m, nil
}

func (m *Model) code(c *coder) {
	list(c, &m.Salt, number)
	number(c, &m.Input)
	number(c, &m.Output)
	list(c, &m.Tensors, codeTensor)
	list(c, &m.Ops, codeOp)
	if m.Length == 0 && len(c.rest) == 0 {
		return
	}
	if number(c, &m.Length); m.Length < 1 {
		c.fail(errors.New("bytes follow its end"))
	}
	if c.reading() {
		constants{}.shareAll(m) // as the writer's model did. Both the places below and a slice's statements go by that.
	}
	var earlier []*tensor.Array
	places := map[*tensor.Array]int{} // among those, from 1
	note := func(t *Tensor) {
		if t.Constant != nil && places[t.Constant] == 0 {
			earlier = append(earlier, t.Constant)
			places[t.Constant] = len(earlier)
		}
	}
	for i := range m.Tensors {
		note(&m.Tensors[i])
	}
	list(c, &m.Shorter, func(c *coder, shorter **Model) {
		if c.reading() {
			*shorter = &Model{Salt: m.Salt}
		}
		p := *shorter
		number(c, &p.Length)
		number(c, &p.Input)
		number(c, &p.Output)
		list(c, &p.Tensors, func(c *coder, t *Tensor) {
			place := places[t.Constant]
			switch number(c, &place); {
			case place == 0:
				codeTensor(c, t)
				note(t)
			case place < 0 || place > len(earlier):
				c.fail(errors.New("it names a constant that it lacks"))
			default:
				if list(c, &t.Ranges, span); c.reading() {
					t.Shape, t.Constant = earlier[place-1].Shape, earlier[place-1]
				}
			}
		})
		list(c, &p.Ops, codeOp)
	})
}

// codeTensor gives a constant either its shorts or its ints. Any other tensor has neither.
func codeTensor(c *coder, t *Tensor) {
	list(c, &t.Shape, number)
	list(c, &t.Ranges, span)
	a := tensor.Array{Shape: t.Shape, Rows: 1}
	if t.Constant != nil {
		a = *t.Constant
	}
	if packed(c, &a.Shorts); a.Shorts == nil {
		packed(c, &a.Ints)
	}
	if !c.reading() {
		return
	}
	impossible := func(r tensor.Range) bool { return r.Lo > r.Hi || !r.Within(tensor.Int32) }
	switch {
	case !t.Shape.Valid() || len(t.Ranges) != 1 && len(t.Ranges) != t.Shape[0] || slices.ContainsFunc(t.Ranges, impossible):
		c.fail(errors.New("a tensor has a bad shape, or bad ranges"))
	case a.Len() == t.Shape.Len():
		t.Constant = new(a)
	case a.Len() > 0:
		c.fail(errors.New("a constant's values don't fit its shape"))
	}
}

func codeOp(c *coder, op *Op) {
	var kind int
	if !c.reading() {
		kind = slices.Index(kinds, reflect.TypeOf(op.Func).Elem())
	}
	if number(c, &kind); kind < 0 || kind >= len(kinds) {
		c.fail(fmt.Errorf("this release has no op of kind %d", kind))
		return
	}
	if c.reading() {
		op.Func = reflect.New(kinds[kind]).Interface().(Func)
	}
	number(c, &op.Out)
	op.Func.code(c)
}

// checkNames returns an error unless every tensor that is named exists, and is written before it is read.
func (m *Model) checkNames() error {
	named := []TensorID{m.Input, m.Output}
	for _, op := range m.Ops {
		named = append(append(named, op.In()...), op.Out)
	}
	if slices.Min(named) < 0 || int(slices.Max(named)) >= len(m.Tensors) {
		return errors.New("it names a tensor that it lacks")
	}
	return m.checkWritten()
}
