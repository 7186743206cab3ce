package receiptdir

// Most of a receipt's own part, and of its leaf, is a path to a root that its whole batch shares. So in a job's list each
// of the two gives only its head, and the number of a tail that an earlier one has had.
//
// A tail is some whole words at the end. Each head that is written or read numbers its new tails, shortest first.

import (
	"bytes"
	"slices"

	"github.com/sliceproof/sliceproof/receipt"
)

const (
	wordSize = len(receipt.Digest{})
	// These bound what a short line can stand for, and the memory for the tails.
	maxTailWords, maxTails = 128, 1 << 19
)

// A tail is a word, and the number of the tail that follows it. Number 0 is empty.
type tail struct {
	word [wordSize]byte
	next uint32
	// longer are the latest tails that have this one as their next. In a binary tree there are two.
	longer [3]uint32
}

// A packedRecord is a line of a job's list.
type packedRecord struct {
	record
	OwnTail  uint32 `json:"own_tail"`
	LeafTail uint32 `json:"leaf_tail"`
	// Anew says that the tails are numbered from 1 again, beginning with this line's.
	Anew bool `json:"anew,omitzero"`
}

// tails are those of a list so far. Its writer and its readers come to the same numbers.
type tails struct {
	numbered []tail
	proof    receipt.Digest // of the last line that was packed
}

func newTails() *tails { return &tails{numbered: make([]tail, 1)} }

func (t *tails) pack(r record) (p packedRecord) {
	if p.record, p.Anew = r, r.Proof != t.proof || len(t.numbered) > maxTails; p.Anew {
		t.numbered, t.proof = append(t.numbered[:0], tail{}), r.Proof
	}
	p.Own, p.OwnTail = t.cut(r.Own)
	p.Leaf, p.LeafTail = t.cut(r.Leaf)
	return p
}

func (t *tails) unpack(p packedRecord) (_ record, ok bool) {
	if p.Anew {
		t.numbered = t.numbered[:1]
	}
	if ok = len(t.numbered) <= maxTails; ok {
		p.Own, ok = t.join(p.Own, p.OwnTail)
	}
	if ok {
		p.Leaf, ok = t.join(p.Leaf, p.LeafTail)
	}
	return p.record, ok
}

func (t *tails) cut(whole []byte) (head []byte, known uint32) {
	for head = whole; ; head = head[:len(head)-wordSize] {
		longer := &t.numbered[known].longer
		i := slices.IndexFunc(longer[:], func(n uint32) bool { return n != 0 && bytes.HasSuffix(head, t.numbered[n].word[:]) })
		if i < 0 {
			t.number(whole, len(head), known)
			return head, known
		}
		known = longer[i]
	}
}

func (t *tails) join(head []byte, known uint32) (whole []byte, ok bool) {
	if known >= uint32(len(t.numbered)) {
		return nil, false
	}
	end := make([]byte, 0, maxTailWords*wordSize)
	for n := known; n != 0; n = t.numbered[n].next {
		end = append(end, t.numbered[n].word[:]...)
	}
	whole = append(head, end...)
	t.number(whole, len(head), known)
	return whole, true
}

// number adds the tails of whole that are longer than the known one, which begins at start.
func (t *tails) number(whole []byte, start int, known uint32) {
	for ; start >= wordSize && len(whole)-start < maxTailWords*wordSize; start -= wordSize {
		longer, added := &t.numbered[known].longer, uint32(len(t.numbered))
		*longer = [3]uint32{added, longer[0], longer[1]}
		t.numbered, known = append(t.numbered, tail{word: [wordSize]byte(whole[start-wordSize:]), next: known}), added
	}
}
