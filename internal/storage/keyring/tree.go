package keyring

import "math"

// A tree gives a key to each number of 64 bits, and can forget any range of them for good. It is the puncturable function of
// Goldreich, Goldwasser and Micali: a node's key derives those of its two halves, and only the largest nodes that
// have lost no number are kept.
type tree []node

// A node has the keys of the numbers from First to Last.
type node struct {
	_           struct{} `cbor:",toarray"`
	First, Last uint64
	Key         Key
}

func newTree() tree { return tree{{Last: math.MaxUint64, Key: NewKey()}} }

// half returns the one that has a number.
func (n node) half(number uint64) node {
	middle := n.First + (n.Last-n.First)/2
	if number <= middle {
		return node{First: n.First, Last: middle, Key: n.Key.Derive("lower", nil)}
	}
	return node{First: middle + 1, Last: n.Last, Key: n.Key.Derive("upper", nil)}
}

func (t tree) key(number uint64) (Key, error) {
	for _, n := range t {
		if n.First <= number && number <= n.Last {
			for n.First < n.Last {
				n = n.half(number)
			}
			return n.Key, nil
		}
	}
	return Key{}, ErrErased
}

// without returns a tree from which no key from first to last can be derived. It has at most 128 more nodes.
func (t tree) without(first, last uint64) (rest tree) {
	for _, n := range t {
		switch {
		case n.Last < first || last < n.First:
			rest = append(rest, n)
		case n.First < first || last < n.Last:
			rest = append(rest, tree{n.half(n.First), n.half(n.Last)}.without(first, last)...)
		}
	}
	return rest
}

// from returns a tree without the keys before a number.
func (t tree) from(first int64) tree {
	if first <= 0 {
		return t
	}
	return t.without(0, uint64(first-1))
}
