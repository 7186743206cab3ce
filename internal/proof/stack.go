package proof

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/sliceproof/sliceproof/internal/base/parallel"
	"github.com/sliceproof/sliceproof/internal/zk/arena"
	"github.com/sliceproof/sliceproof/internal/zk/circuit"
	"github.com/sliceproof/sliceproof/internal/zk/field"
	"github.com/sliceproof/sliceproof/internal/zk/hash"
	"github.com/sliceproof/sliceproof/internal/zk/machine"
	"github.com/sliceproof/sliceproof/internal/zk/seal"
)

// A StackSize is one of the sizes that a stack can have. Its costs are the same whether or not it is full.
type StackSize struct {
	Units       int
	Stack, Seal Cost
	SealBytes   int
	// Wiring is the core-seconds that each unit adds if the process has not hashed its wiring before.
	Wiring float64
}

// StackSizes lists every size, in ascending order. The caller must not change it.
func StackSizes() []StackSize { return stackSizes() }

// The costs are lines through what BenchmarkStack measures.
var stackSizes = sync.OnceValue(func() (sizes []StackSize) {
	for _, kind := range seal.Made() {
		n := kind.Stack.Units
		sizes = append(sizes, StackSize{
			Units:     n,
			Stack:     Cost{0.028 + 0.039*float64(n), 56<<20 + int64(n)*32<<20},
			Seal:      Cost{0.075 + 0.0105*float64(n), 136<<20 + int64(n)*10<<20},
			SealBytes: kind.SealBytes,
			Wiring:    0.05,
		})
	}
	return sizes
})

// kindFor is the index of the least size that holds so many units, or else of the largest.
func kindFor(units int) int {
	i, _ := slices.BinarySearchFunc(StackSizes(), units, func(s StackSize, units int) int { return s.Units - units })
	return min(i, len(StackSizes())-1)
}

// SizeFor returns the least size that holds so many units, or else the largest.
func SizeFor(units int) StackSize { return StackSizes()[kindFor(units)] }

// ProveStack proves the members' last joins together, in the least size that holds them. It needs no weights.
//
// It leaves out each member whose children don't verify or don't meet, and failed has the reason at that member's index.
// The stack is nil if no member is left. Equal arguments give equal bytes.
func ProveStack(ctx context.Context, members []Member) (stack []byte, failed []error, _ error) {
	var memory arena.Arena
	defer memory.Release()
	all, wholes, failed := make([]circuit.Run, len(members)), make([]*wholeKey, len(members)), make([]error, len(members))
	parallel.For(len(members), func(i int) { all[i], wholes[i], failed[i] = members[i].run(ctx, &memory) })
	var runs []circuit.Run
	units := 0
	for i, run := range all {
		defer wholes[i].release()
		if failed[i] == nil {
			runs, units = append(runs, run), units+run.Units()
		}
	}
	if len(runs) == 0 {
		return nil, failed, nil
	}
	kind := kindFor(units)
	exts, err := seal.Made()[kind].Stack.Prove(ctx, runs)
	if err != nil {
		return nil, failed, err
	}
	return encodeStack(kind, exts), failed, nil
}

// encodeStack writes the index of a stack's kind, in a byte, and then its proof.
func encodeStack(kind int, exts []field.Ext) []byte { return hash.Encode([]byte{byte(kind)}, exts...) }

func decodeStack(stack []byte) (kind int, exts []field.Ext, err error) {
	if len(stack) == 0 || int(stack[0]) >= len(seal.Made()) {
		return 0, nil, errors.New("the stack is of no known size")
	}
	exts, err = hash.Decode(stack[1:])
	return int(stack[0]), exts, err
}

// ErrOtherStack rejects a valid stack that is not the one ordered. It would cost a sealer more than it should, or its places
// would be taken for those of other batches.
var ErrOtherStack = errors.New("the stack is not of the members that were ordered, in their order and in the least size")

// VerifyStack checks a stack (protocol.md, section 7.5), and says which of the members it holds. It does not look at
// their Children. A stack that verifies can be sealed.
func VerifyStack(members []Member, stack []byte) (held []bool, _ error) {
	kind, exts, err := decodeStack(stack)
	if err != nil {
		return nil, err
	}
	digests, err := machine.CheckInStages(exts, seal.Made()[kind].Stack.Verify)
	if err != nil {
		return nil, fmt.Errorf("the stack: %w", err)
	}
	native := machine.NewNative(nil, 0)
	m := machine.New(native)
	held, used := make([]bool, len(members)), 0
	for i, member := range members {
		c, s, err := member.start()
		if err == nil && used < len(digests) && digests[used] == native.Digest(c.memberDigest(m, s)) {
			held[i], used = true, used+c.units()
		}
	}
	isOther := func(d hash.Digest) bool { return d != seal.Form().Filler() }
	if used == 0 || used > len(digests) || kindFor(used) != kind || slices.ContainsFunc(digests[used:], isOther) {
		return nil, ErrOtherStack
	}
	return held, nil
}
