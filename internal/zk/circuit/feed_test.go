package circuit

import (
	"fmt"
	"slices"
	"testing"

	"github.com/sliceproof/sliceproof/internal/zk/field"
	"github.com/sliceproof/sliceproof/internal/zk/hash"
	"github.com/sliceproof/sliceproof/internal/zk/logup"
	"github.com/sliceproof/sliceproof/internal/zk/machine"
	"github.com/sliceproof/sliceproof/internal/zk/poly"
	"github.com/sliceproof/sliceproof/internal/zk/whir"
	"github.com/sliceproof/sliceproof/internal/zk/zktest"
)

// digestFeeds hashes every extension element that it is fed, row by row.
func digestFeeds(m *machine.Machine, fed [][][]machine.Wire) machine.Digest {
	return m.Sum(hash.Digest{}, slices.Concat(slices.Concat(fed...)...)...)
}

// A lines is the elements of a feed, with a line for each channel.
type lines []field.Elem

// someBytes leaves out 255, so that a forger has a row of the byte table to spare.
func someBytes(f Feed) lines {
	data := zktest.Elems(f.Width, f.Rows*f.Width)
	for i, e := range data {
		data[i] = field.New(e.Uint32()%254 + 1)
	}
	return data
}

func (l lines) fed(f Feed) Fed {
	return Fed{Array: poly.Array{Inner: f.Rows, Outer: f.Width, Read: logup.Elems(l)}}
}

// feedAttempt runs digestFeeds on some lines, and commits to others.
func feedAttempt(t *testing.T, shapes []Feed, fed, committed []lines) *attempt {
	c := Shape{Feeds: shapes}.Record(digestFeeds)
	var feeds []Fed
	for i, f := range shapes {
		feeds = append(feeds, fed[i].fed(f))
	}
	values, err := c.Run(feeds, nil)
	if err != nil {
		t.Fatal(err)
	}
	a := newAttempt(t, c, fit(c), values)
	for i, f := range shapes {
		feeds[i].Matrix = whir.CommitAlone(a.memory, a.key.Opening, []int{f.Rows, f.Width}, committed[i].fed(f).Read, nil)
	}
	a.feeds = feeds
	return a
}

func TestFeedsOfAnyWidth(t *testing.T) {
	for _, shapes := range [][]Feed{
		{{16, 1}}, {{16, 12}}, {{16, 13}}, {{128, 43}}, {{16, 40}, {32, 6}}, {{1, 2}}, {{2, 1}, {1, 3001}},
	} {
		t.Run(fmt.Sprint(shapes), func(t *testing.T) {
			var data []lines
			var exts []field.Ext
			for i, f := range shapes {
				data = append(data, someBytes(f))
				data[i][0], data[i][1] = 0, field.New(255)
				for k := range f.Rows {
					row := make([]byte, f.Width)
					for c := range row {
						row[c] = byte(data[i][c*f.Rows+k].Uint32())
					}
					exts = append(exts, Pack(row)...)
				}
			}
			a := feedAttempt(t, shapes, data, data)
			if a.public != hash.Sum(hash.Digest{}, exts...) {
				t.Error("the circuit was not fed the packed rows")
			}
			a.expect(t, nil)
			// The shape, the wiring, the public digest and each feed's root start the transcript.
			if b := zktest.Bind(a.proof(t), a.verify); b.Loose > 0 || b.Known != 2*(3+len(a.feeds)) {
				t.Error(b)
			}
		})
	}
}

// The last lists of a circuit with one feed.
const (
	extList = iota - 3
	byteList
	tableList
)

func TestForgedFeeds(t *testing.T) {
	f := Feed{16, 14}
	honest := someBytes(f)
	// swapped has the same bytes, so the same counts, in other words.
	swapped := slices.Clone(honest)
	swapped[0], swapped[1] = honest[1], honest[0]
	// carried has the same extension elements, from a 255 + 256 that the next channel pays for.
	honest[2], honest[f.Rows+2], swapped[2], swapped[f.Rows+2] = field.New(255), field.New(8), field.New(255), field.New(8)
	carried := slices.Clone(honest)
	carried[2], carried[f.Rows+2] = field.New(255+256), field.New(7)

	// use makes one of the lists from other lines.
	use := func(lists []logup.List, list int, l lines) {
		other := feedLists([]Feed{f}, []Fed{l.fed(f)}, lists[len(lists)+extList].Coefs, nil)
		lists[len(lists)+list] = other[len(other)+list]
	}
	for name, c := range map[string]struct {
		fed, committed lines
		meddle         func(a *attempt, lists []logup.List)
		want           error
	}{
		"elements of other bytes, with their shares": {swapped, honest, func(_ *attempt, lists []logup.List) {
			use(lists, byteList, honest)
		}, ErrFeed},
		"elements of other bytes, with true shares": {swapped, honest, func(a *attempt, lists []logup.List) {
			use(lists, byteList, honest)
			a.feeds[0].Array = honest.fed(f).Array
		}, ErrFeed},
		"a value out of range": {carried, carried, func(*attempt, []logup.List) {}, ErrByte},
		"out of range, and a byte is looked up for it": {carried, carried, func(_ *attempt, lists []logup.List) {
			reduced := slices.Clone(carried)
			reduced[2] = field.New(255)
			use(lists, byteList, reduced)
		}, ErrFeed},
		"out of range, and the table is made to have it": {carried, carried, func(_ *attempt, lists []logup.List) {
			table := make([]field.Elem, byteValues)
			logup.Counting(0)(table, 0)
			table[255] = carried[2]
			lists[len(lists)+tableList].Columns[0] = logup.Elems(table)
		}, ErrByte},
		// Counts that may be chosen after α can balance any sum.
		"counts that were not committed": {carried, honest, func(a *attempt, lists []logup.List) {
			a.feeds[0].Array = honest.fed(f).Array
			use(lists, byteList, honest)
			lists[len(lists)+tableList].Weights[0] = logup.Elems(countBytes(a.feeds))
		}, ErrByte},
	} {
		t.Run(name, func(t *testing.T) {
			a := feedAttempt(t, []Feed{f}, []lines{c.fed}, []lines{c.committed})
			a.meddle = func(_ field.Ext, lists []logup.List) { c.meddle(a, lists) }
			a.expect(t, c.want)
		})
	}
}
