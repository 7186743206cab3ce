package logproof

// This file dates an inclusion file (log.md, section "Formats"). The times in the log are the operator's word. A witness's
// cosignature has a time of its own, and covers every receipt under the checkpoint by SHA-256. So a receipt with such a date is
// shown to be older than any later break of Poseidon2, and with an ML-DSA witness older than a break of Ed25519 too.

import (
	"bytes"
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"time"

	cosignature "github.com/transparency-dev/formats/note"
	"golang.org/x/mod/sumdb/note"
	"golang.org/x/mod/sumdb/tlog"
)

// ErrNotWitnessed rejects a checkpoint that lacks a witness's dated cosignature.
var ErrNotWitnessed = errors.New("has not cosigned the checkpoint with that key")

// A WitnessKey verifies one witness's cosignatures, by Ed25519 or ML-DSA-44 (c2sp.org/tlog-cosignature).
type WitnessKey struct{ note.Verifier }

// UnmarshalText reads a verifier key.
func (k *WitnessKey) UnmarshalText(text []byte) (err error) {
	if k.Verifier, err = cosignature.NewVerifierForCosignatureV1(string(bytes.TrimSpace(text))); err != nil {
		return errors.New("must be a witness's verifier key, as in NAME+HASH+KEY")
	}
	return nil
}

// Cosignature returns the witness's line of a signed checkpoint, and the time at which the witness made that line.
func (k WitnessKey) Cosignature(signed []byte) (line []byte, at time.Time, _ error) {
	n, err := note.Open(signed, note.VerifierList(k.Verifier))
	if err == nil {
		at, err = cosignature.CoSigV1Timestamp(n.Sigs[0])
	}
	// An ML-DSA witness signs any subtree on request, with the time 0. That signature would date a new receipt to 1970.
	if err != nil || at.Unix() <= 0 || at.Year() > 9999 {
		return nil, time.Time{}, fmt.Errorf("the witness %s %w", k.Name(), ErrNotWitnessed)
	}
	return fmt.Appendf(nil, "— %s %s\n", n.Sigs[0].Name, n.Sigs[0].Base64), at.UTC(), nil
}

// ReadCheckpoint is OpenCheckpoint for a caller who has no key. It checks no signature. It also reports whether the note has
// a line under another name than the log's, as a witness's is.
func ReadCheckpoint(signed []byte) (_ Checkpoint, cosigned bool, _ error) {
	_, err := note.Open(signed, note.VerifierList())
	unknown, ok := errors.AsType[*note.UnverifiedNoteError](err)
	if !ok {
		return Checkpoint{}, false, errMalformedCheckpoint
	}
	c, err := parseCheckpoint(linesOf(unknown.Note))
	return c, slices.ContainsFunc(unknown.Note.UnverifiedSigs, func(s note.Signature) bool { return !isOfLog(unknown.Note, 0, s.Name) }), err
}

// AddsDate reports whether a signed checkpoint is worth keeping beside another: it has a witness that the other lacks, or has an
// earlier cosignature. AddsDate checks no signature.
func AddsDate(signed, other []byte) bool {
	kept := claimedDates(other)
	for witness, at := range claimedDates(signed) {
		if before, ok := kept[witness]; !ok || at.Before(before) {
			return true
		}
	}
	return false
}

// claimedDates returns the time in each witness's line, by the name and the hash of the witness's key.
func claimedDates(signed []byte) map[string]time.Time {
	_, err := note.Open(signed, note.VerifierList())
	unknown, ok := errors.AsType[*note.UnverifiedNoteError](err)
	if !ok {
		return nil
	}
	dates := map[string]time.Time{}
	for _, s := range unknown.Note.UnverifiedSigs {
		if at, err := cosignature.CoSigV1Timestamp(s); err == nil && at.Unix() > 0 && !isOfLog(unknown.Note, 0, s.Name) {
			dates[fmt.Sprint(s.Name, "+", s.Hash)] = at
		}
	}
	return dates
}

// ClaimedDate returns the earliest time in the witnesses' lines of a signed checkpoint, or the zero time. It checks no signature.
func ClaimedDate(signed []byte) (earliest time.Time) {
	for _, at := range claimedDates(signed) {
		if earliest.IsZero() || at.Before(earliest) {
			earliest = at
		}
	}
	return earliest
}

// Under returns the file under a later signed checkpoint. consistency is the proof that this checkpoint extends the tree which
// ends with the file's entry, a hash on each line. Under checks the entry's new path, and no signature.
//
// The entry ends a complete subtree, and its path within that subtree is the same in every tree. A consistency proof is that
// subtree's hash, unless the subtree is the whole earlier tree, and then the rest of the path. So the network need not hold the outcome any more.
func (in *Inclusion) Under(signed, consistency []byte) (*Inclusion, error) {
	c, _, err := ReadCheckpoint(signed)
	if err != nil {
		return nil, err
	}
	above, err := parseHashes(string(consistency))
	if err != nil {
		return nil, err
	}
	size, later := in.Index+1, *in
	within := min(bits.TrailingZeros64(uint64(size)), len(in.Proof))
	if size&(size-1) != 0 && len(above) > 0 {
		above = above[1:]
	}
	later.Checkpoint, later.Proof = signed, slices.Concat(in.Proof[:within], above)
	if c.Size == size { // no consistency proof goes with equal sizes
		later.Proof = in.leftSiblings()
	}
	if tlog.CheckRecord(later.Proof, c.Size, c.Root, in.Index, tlog.RecordHash(in.Entry.Record())) != nil {
		return nil, errPath
	}
	if len(later.Bytes()) > MaxInclusionSize {
		return nil, fmt.Errorf("the checkpoint is %w: its signatures make the inclusion file longer than %d bytes", ErrMalformed, MaxInclusionSize)
	}
	return &later, nil
}

// leftSiblings is the entry's path in the tree that ends with the entry.
func (in *Inclusion) leftSiblings() (path tlog.RecordProof) {
	c, _, _ := ReadCheckpoint(in.Checkpoint) // a bad checkpoint gives a bad path
	// Below the level at which the entry's path meets the last entry's, the bits of the index say on which side each sibling is.
	meets := bits.Len64(uint64(in.Index ^ (c.Size - 1)))
	for level, h := range in.Proof {
		if level >= meets || in.Index>>level&1 == 1 {
			path = append(path, h)
		}
	}
	return path
}
