package keyring

import (
	"bytes"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/quick"

	"github.com/sliceproof/sliceproof/internal/storage/store"
)

func TestATreeForgetsJustARange(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	whole := newTree()
	ranges := [][2]uint64{{0, 0}, {math.MaxUint64, math.MaxUint64}}
	for range 20 {
		first := random.Uint64() / 2
		ranges = append(ranges, [2]uint64{first, first + random.Uint64()>>(8+random.IntN(57))})
	}
	rest := whole
	for i, r := range ranges {
		rest = rest.without(r[0], r[1])
		lost := func(n node) bool {
			return slices.ContainsFunc(ranges[:i+1], func(r [2]uint64) bool { return r[0] <= n.Last && n.First <= r[1] })
		}
		if slices.ContainsFunc(rest, lost) {
			t.Fatal("a node above a lost key is kept")
		}
		for _, number := range []uint64{r[0] - 1, r[0], r[1], r[1] + 1, random.Uint64()} {
			want, _ := whole.key(number)
			got, err := rest.key(number)
			if gone := lost(node{First: number, Last: number}); gone != errors.Is(err, ErrErased) || gone == (got == want) {
				t.Fatalf("the key of %d, without %v: %v", number, ranges[:i+1], err)
			}
		}
	}
}

func TestARingOpensOnlyWithItsMasterKey(t *testing.T) {
	master, other, ring := NewKey(), NewKey(), New(false)
	record := ring.WithoutTenant("acme").Wrap(master)
	opened, fits, err := Open(record, other, master)
	if err != nil || fits != master {
		t.Fatal(err)
	}
	want, _ := ring.Tenant("rival")
	got, _ := opened.Tenant("rival")
	if _, err := opened.Tenant("acme"); got != want || got == (Key{}) || !errors.Is(err, ErrErased) {
		t.Errorf("it has other keys than were wrapped: %v", err)
	}
	altered := record
	altered.PlainIDs = true
	for _, c := range []struct {
		record store.Keyring
		master Key
		want   string
	}{
		{record, other, "another master key"}, {altered, master, "another master key"}, {record, NoMaster, "none was given"},
		{ring.Wrap(NoMaster), master, "not under any"}, // as one that an intruder has put there would be
	} {
		if _, _, err := Open(c.record, c.master); !errors.Is(err, ErrLocked) || !strings.Contains(err.Error(), c.want) {
			t.Errorf("got %v, want %q", err, c.want)
		}
	}
}

// The Disposal is filled by reflection, so this covers any field that it gains.
func TestARingOpensAfterANodeOfRelease020HasStoredIt(t *testing.T) {
	err := quick.Check(func(d store.Disposal) bool {
		ring := New(false)
		ring.record.Disposal = d
		record := ring.Wrap(NoMaster)
		record.Disposal = store.Disposal{Before: d.Before, Inputs: d.Inputs, Erased: d.Erased, Converted: d.Converted}
		_, _, err := Open(record, NoMaster)
		record.Disposal.Before++
		_, _, altered := Open(record, NoMaster)
		return err == nil && errors.Is(altered, ErrLocked)
	}, nil)
	if err != nil {
		t.Error(err)
	}
}

func TestEveryByteOfACiphertextIsChecked(t *testing.T) {
	key, message := NewKey(), []byte("a message of some length")
	ciphertext := key.Encrypt(message)
	if got, err := key.Decrypt(ciphertext); err != nil || !bytes.Equal(got, message) || len(ciphertext) != len(message)+Overhead {
		t.Fatalf("%q, %v", got, err)
	}
	if longer := key.Encrypt(append(message, '!')); bytes.Contains(longer, ciphertext[saltSize:][:8]) {
		t.Error("two messages have one keystream")
	}
	for i := range ciphertext {
		flipped := bytes.Clone(ciphertext)
		flipped[i] ^= 1
		for _, bad := range [][]byte{flipped, ciphertext[:i]} {
			if _, err := key.Decrypt(bad); !errors.Is(err, ErrUnreadable) {
				t.Fatalf("at byte %d: %v", i, err)
			}
		}
	}
}
