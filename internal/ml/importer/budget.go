package importer

// This file bounds the memory and the time that a file can ask for, beyond what its own length explains.

import (
	"errors"
	"fmt"
	"reflect"
	"weak"

	"github.com/sliceproof/sliceproof/internal/ml/importer/onnx"
	"github.com/sliceproof/sliceproof/receipt"
)

const (
	// maxElements bounds each tensor that the file doesn't itself hold.
	maxElements = 1 << 24
	// An import may keep baseBudget bytes, and budgetPerByte for each byte of its file.
	baseBudget, budgetPerByte = 512 << 20, 4
	// An import may do baseWork, and workPerByte for each byte of its file. A unit is about one float operation of a table's cell.
	// Work is counted, and not timed, so that every machine takes the same files.
	baseWork, workPerByte = 1 << 33, 256
	// constantWork is for reading one byte of a constant, and pieceWork for bounding one term over one piece of a range.
	constantWork, pieceWork = 8, 32
	// maxUnfolded bounds the bytes of an expression once nothing in it is shared.
	maxUnfolded = 256 << 20
	// maxStageTerms bounds the elements of all the terms that become one list of stages. A card could not take so many.
	maxStageTerms = 1 << 25
	// exprBytes is about what an expression takes, without its lists.
	exprBytes = 512
)

var (
	errOverBudget = fmt.Errorf("the model would take too much memory to import: its rearrangements, tables and computed constants may have %d MiB, "+
		"and %d bytes for each of the file's", baseBudget>>20, budgetPerByte)
	errOverworked = errors.New("the model would take too long to import: compute its constants before exporting it, and give its functions fewer bits")
	errTangled    = errors.New("it joins the same values too many times over: put a product between the nodes that join them")
)

// ErrNoRoom refuses a model that a caller with more memory might import.
var ErrNoRoom = onnx.ErrNoRoom

// MostKept is what any import of a file of so many bytes may keep beside the file, in memory and on its shelf's disk.
func MostKept(fileBytes int) int { return baseBudget + budgetPerByte*fileBytes }

// A budget counts the bytes that an import keeps, each once, and the work that it does. What a file may ask for is the same on every
// machine. The caller's memory is a second bound, which leaves out the constants on the disk.
type budget struct {
	left     int
	workLeft int
	counted  map[any]bool // expressions, and the first elements of lists

	lacking int  // how much less memory the caller has than the file may keep
	loaded  int  // the bytes of the file's large tensors that are in memory now
	short   bool // whether something was refused for want of the caller's memory
}

func newBudget(s *source) *budget {
	b := &budget{left: MostKept(s.fileBytes), workLeft: baseWork + workPerByte*s.fileBytes, counted: map[any]bool{}}
	b.lacking = b.left - s.room
	for _, t := range s.graph.Initializers {
		b.keepFree(&constant{Tensor: t})
	}
	return b
}

// keepFree notes one of the file's own tensors, which the file's length explains.
func (b *budget) keepFree(v value) {
	left := b.left
	b.keep(v)
	b.left = left
}

func (b *budget) isNew(key any) bool {
	counted := b.counted[key]
	b.counted[key] = true
	return !counted
}

func keepList[T any](b *budget, list []T) {
	if len(list) > 0 && b.isNew(&list[0]) {
		b.left -= len(list) * int(reflect.TypeFor[T]().Size())
	}
}

func (b *budget) keep(v value) {
	x, ok := v.(*activation)
	if ok {
		b.keepExpr(x.expr)
		return
	}
	c := v.(*constant)
	if len(c.Data) > 0 && b.isNew(weak.Make(&c.Data[0])) { // which may be weights, and is dropped after its last reader
		b.left -= len(c.Data)
	}
	keepList(b, c.Strings)
	if c.grid != nil {
		keepList(b, c.grid.scales)
		keepList(b, c.grid.zeros)
	}
}

func (b *budget) keepStages(stages []receipt.Stage) {
	keepList(b, stages)
	for _, s := range stages {
		keepList(b, s.Values)
	}
}

func (b *budget) keepExpr(e *expr) {
	if !b.isNew(e) {
		return
	}
	b.left -= exprBytes
	keepList(b, e.from)
	keepList(b, e.values)
	keepList(b, e.doubles)
	b.keepStages(e.stages)
	if e.lookup != nil {
		keepList(b, e.lookup.table.Data)
	}
	if e.product != nil {
		keepList(b, e.product.bias)
	}
	for _, arg := range e.args {
		b.keepExpr(arg)
	}
}

// handle counts the work of reading or writing values.
func (b *budget) handle(values ...value) {
	for _, v := range values {
		switch v := v.(type) {
		case *constant:
			b.workLeft -= constantWork * (len(v.Data) + 16*len(v.Strings))
		case *activation:
			b.workLeft -= v.size * len(compile(v.expr).terms)
		}
	}
}

// afford returns an error unless the import may keep so many more bytes, and may go on working.
func (im *importer) afford(bytes int) error {
	if im.budget.workLeft < 0 {
		return errOverworked
	}
	spare := im.budget.left - im.b.Bytes() - bytes
	if spare+im.b.Shelf.OnDisk()-im.budget.loaded < im.budget.lacking {
		im.budget.short = true
	}
	if spare < 0 || im.budget.short {
		return errOverBudget
	}
	return nil
}

// seriesWork has the extra work of the functions that sum a series, at their slowest arguments.
var seriesWork = map[string]int{
	"Exp": 16, "Log": 16, "Sigmoid": 16, "Tanh": 16, "Elu": 16, "Selu": 16, "Celu": 16, "Swish": 16, "QuickGelu": 16, "FastGelu": 16, "Sin": 16, "Cos": 16,
	"Atan": 32, "Tan": 32, "Sinh": 32, "Cosh": 32, "Pow": 32, "Softplus": 32, "Mish": 48, "Erf": 48, "Gelu": 48,
}

// workOf is for one run of a program.
func (im *importer) workOf(p *program) (work int) {
	for _, t := range p.terms {
		if work++; t.kind == call && !im.graph.Earlier {
			work += seriesWork[t.function.name]
		}
	}
	return work
}

// affordRuns must come before a program is run so many times.
func (im *importer) affordRuns(p *program, runs int) error {
	im.budget.workLeft -= runs * im.workOf(p)
	return im.afford(0)
}

// tableBytes is about what a table for each of some channels takes, with the function that remembers it.
func tableBytes(channels int, rows int64) int { return channels * (160 + 4*int(rows)) }

// pickBytes bounds what picking so many elements of a value adds: an order for each leaf of its program, or a constant's data.
func pickBytes(v value, elements int) int {
	x, ok := v.(*activation)
	if !ok {
		return elements * (4 + v.(*constant).Type.Size())
	}
	orders := 1
	x.contains(func(e *expr) bool {
		if e.from != nil && e.size == x.size {
			orders++
		}
		return false
	})
	return elements * 4 * orders
}

// unfolded returns the bytes that e would take if the parts that it joins shared nothing, or more than maxUnfolded. Most
// functions of an expression visit or copy a part once for each way to it.
func (e *expr) unfolded(known map[*expr]int) int {
	bytes, ok := known[e]
	if ok {
		return bytes
	}
	for _, t := range compile(e).terms {
		bytes += exprBytes + 4*len(t.values) + 8*len(t.doubles)
		if t.kind == joined {
			for _, part := range t.args {
				bytes += part.unfolded(known)
			}
		}
	}
	known[e] = min(bytes, maxUnfolded+1)
	return known[e]
}
