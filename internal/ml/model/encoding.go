package model

// This file is the compiled model: the form in which a cluster stores a version, and provers load it. It is a program, and the shards
// of the large constants (shards.go). If there are any shards, the file begins with shardsHeader and the program's size.
//
// After a program's header come the salt, the input and the output, the tensors and the ops. A model whose requests vary in length goes on with
// its length and its shorter programs, which name the constants that an earlier program has. The ports, the count of parameters and the importer's
// version are left to the card, and the names of ops decide nothing.

import (
	"bufio"
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash"
	"io"
	"reflect"
	"slices"

	"github.com/sliceproof/sliceproof/internal/ml/tensor"
	"github.com/sliceproof/sliceproof/internal/zk/cpu"
	"github.com/sliceproof/sliceproof/receipt"
)

// header begins a program. Stores keep these files for good, and cards have their hashes. So a change to the
// encoding needs another header, and either a reader of both or a new protocol. A new kind of op needs neither.
const header = "sliceproof model 2\n"

// shardsHeader is followed by the program's size, in eight bytes with the greatest first.
const shardsHeader = "sliceproof shards 1\n"

// kinds numbers the kinds of op. Add to its end only.
var kinds = []reflect.Type{
	reflect.TypeFor[Sum](), reflect.TypeFor[Requantize](), reflect.TypeFor[Steps](), reflect.TypeFor[Table](),
	reflect.TypeFor[Gather](), reflect.TypeFor[Divide](), reflect.TypeFor[Max](), reflect.TypeFor[Forest](),
	reflect.TypeFor[Exponent](), reflect.TypeFor[Shift](), reflect.TypeFor[Curve](), reflect.TypeFor[Softmax](),
}

// Encode writes the compiled model. Equal models give equal bytes.
func (m *Model) Encode(w io.Writer) error {
	sharded := m.sharded()
	if sharded == nil {
		return m.writeProgram(w)
	}
	var program bytes.Buffer
	if err := m.writeProgram(&program); err != nil {
		return err
	}
	if _, err := w.Write(binary.BigEndian.AppendUint64([]byte(shardsHeader), uint64(program.Len()))); err != nil {
		return err
	}
	if _, err := program.WriteTo(w); err != nil {
		return err
	}
	return writeShards(w, sharded)
}

func (m *Model) writeProgram(w io.Writer) (err error) {
	defer CatchDisk(&err)
	c := &coder{out: bufio.NewWriterSize(w, encodeBuffer)}
	c.out.WriteString(header)
	m.code(c)
	return c.out.Flush()
}

// Digest is the SHA-256 of the program. It covers all that decides the codes of the outputs, and every range. It panics as Constant.Array does.
func (m *Model) Digest() [32]byte {
	h := scalar{sha256.New()}
	if err := m.writeProgram(h); err != nil {
		panic(diskError{err})
	}
	return [32]byte(h.Sum(nil))
}

const encodeBuffer = 64 << 10

// scalar leaves the vector registers before each short write, since a preemption can make SHA-256 a hundred times slower.
type scalar struct{ hash.Hash }

func (s scalar) Write(b []byte) (int, error) {
	for part := range slices.Chunk(b, encodeBuffer) {
		cpu.LeaveVectors()
		s.Hash.Write(part)
	}
	return len(b), nil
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

// ErrOtherModel says that a compiled model, or one of its shards, does not have the hash that a card leads to.
var ErrOtherModel = errors.New("the model is not the one that the manifest was compiled from")

// Load inverts Encode, for the model that has a digest. It decodes nothing before it has checked the hash of that part, and it holds
// only a few constants besides those that the shelf does. The model has no ports, and does not keep the file.
func Load(file *io.SectionReader, digest [32]byte, shelf *Shelf) (*Model, error) {
	program, shards, err := readProgram(file)
	if err != nil {
		return nil, err
	}
	if sum(program) != digest {
		return nil, ErrOtherModel
	}
	return decode(program, shards, shelf)
}

// Decode is Load with no digest. It accepts no other spelling than Encode's, but for a large constant that is in the program itself, as
// earlier releases stored all of them.
//
// Any bytes are safe to decode: they take at most 100 times their size, and the result is a straight-line program.
// It is safe to run only if a Builder made it, since the ranges can't be checked.
func Decode(file []byte) (*Model, error) {
	program, shards, err := readProgram(io.NewSectionReader(bytes.NewReader(file), 0, int64(len(file))))
	if err != nil {
		return nil, err
	}
	return decode(program, shards, NewShelf(HeldBytes))
}

func readProgram(file *io.SectionReader) (program []byte, shards *io.SectionReader, _ error) {
	start := make([]byte, min(int64(len(shardsHeader))+8, file.Size()))
	if n, err := file.ReadAt(start, 0); n < len(start) {
		return nil, nil, err
	}
	first, size := int64(0), file.Size()
	if rest, ok := bytes.CutPrefix(start, []byte(shardsHeader)); ok && len(rest) == 8 {
		if first, size = int64(len(start)), int64(binary.BigEndian.Uint64(rest)); size < 0 || size >= file.Size()-first {
			return nil, nil, malformed(errShort)
		}
	}
	program = make([]byte, size)
	if n, err := file.ReadAt(program, first); n < len(program) {
		return nil, nil, err
	}
	return program, io.NewSectionReader(file, first+size, file.Size()-first-size), nil
}

func decode(program []byte, shards *io.SectionReader, shelf *Shelf) (_ *Model, err error) {
	defer CatchDisk(&err)
	rest, ok := bytes.CutPrefix(program, []byte(header))
	if !ok {
		return nil, fmt.Errorf("the compiled model does not begin with %q, so this release can't read it", header)
	}
	m, c := &Model{}, &coder{rest: rest, unclaimed: len(rest), shelf: shelf}
	if m.code(c); len(c.rest) > 0 {
		c.fail(errors.New("bytes follow its end"))
	}
	if c.err == nil {
		for _, p := range m.Programs() {
			c.err = cmp.Or(c.err, p.checkNames())
		}
	}
	if c.err != nil {
		return nil, cmp.Or(shelf.Err(), malformed(c.err))
	}
	if err := shelf.readShards(shards, c.unread); err != nil {
		return nil, err
	}
	return m, nil
}

func malformed(err error) error { return fmt.Errorf("the compiled model is malformed: %w", err) }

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
	var earlier []*Constant
	places := map[*Constant]int{} // among those, from 1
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

// codeTensor gives a constant its shards, its shorts or its ints. Any other tensor has none of them.
func codeTensor(c *coder, t *Tensor) {
	list(c, &t.Shape, number)
	list(c, &t.Ranges, span)
	impossible := func(r tensor.Range) bool { return r.Lo > r.Hi || !r.Within(tensor.Int32) }
	if c.reading() && (!t.Shape.Valid() || len(t.Ranges) != 1 && len(t.Ranges) != t.Shape[0] || slices.ContainsFunc(t.Ranges, impossible)) {
		c.fail(errors.New("a tensor has a bad shape, or bad ranges"))
		return
	}
	if marker(c, inShards, t.Constant != nil && t.Constant.shards != nil) {
		own := cmp.Or(t.Constant, &Constant{Shape: t.Shape})
		if codeShards(c, own); c.reading() && c.err == nil {
			if t.Constant = c.shelf.place(own); t.Constant == own {
				c.unread = append(c.unread, own)
			}
		}
		return
	}
	a := tensor.Array{Shape: t.Shape, Rows: 1}
	if t.Constant != nil {
		a = *t.Constant.Array()
	}
	if packed(c, &a.Shorts); a.Shorts == nil {
		packed(c, &a.Ints)
	}
	if !c.reading() || c.err != nil || a.Len() == 0 {
		return
	}
	err := errors.New("a constant's values don't fit its shape")
	if a.Len() == t.Shape.Len() {
		t.Constant, err = c.shelf.Keep(new(a))
	}
	if err != nil {
		c.fail(err)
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
