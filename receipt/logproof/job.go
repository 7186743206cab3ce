package logproof

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"hash"
	"time"

	"golang.org/x/mod/sumdb/note"

	"github.com/sliceproof/sliceproof/receipt"
)

const jobAcceptanceHeader = "sliceproof job acceptance v1"

// A JobAcceptance is an Acceptance of all of a job's lines (log.md, section "Formats").
type JobAcceptance struct {
	Origin      string
	Time        time.Time
	Tenant, Job string
	Model       receipt.Digest
	// Digest is the lines' LinesDigest.
	Digest receipt.Digest
	Lines  int
}

// Sign returns the acceptance as a signed note.
func (a JobAcceptance) Sign(signers ...note.Signer) ([]byte, error) {
	return Acceptance{a.Origin, a.Time, a.Tenant, a.Job, a.Model, a.Digest}.sign(jobAcceptanceHeader, fmt.Sprintln(a.Lines), signers)
}

// OpenJobAcceptance inverts Sign.
func (k *Key) OpenJobAcceptance(signed []byte) (JobAcceptance, error) {
	return jobAcceptance(k.openAcceptance(signed, jobAcceptanceHeader, 1))
}

// ReadJobAcceptance is OpenJobAcceptance for a caller who has no key. It checks no signature.
func ReadJobAcceptance(signed []byte) (JobAcceptance, error) {
	return jobAcceptance(readAcceptance(signed, jobAcceptanceHeader, 1))
}

func jobAcceptance(a Acceptance, more []string, err error) (JobAcceptance, error) {
	if err != nil {
		return JobAcceptance{}, err
	}
	lines, err := parseIndex(more[0])
	if err != nil {
		return JobAcceptance{}, errMalformedAcceptance
	}
	return JobAcceptance{a.Origin, a.Time, a.Tenant, a.ID, a.Model, a.InputCommitment, int(lines)}, nil
}

// IsJobAcceptance says whether a note begins as one does.
func IsJobAcceptance(signed []byte) bool {
	return bytes.HasPrefix(signed, []byte(jobAcceptanceHeader+"\n"))
}

// A LinesDigest binds the ID and the input commitment of each of a job's lines, in order. The zero value has no line.
type LinesDigest struct {
	hash hash.Hash
	line []byte
}

// Add takes the next line. Its ID is as in the file, without the job's name.
func (d *LinesDigest) Add(id string, inputCommitment receipt.Digest) {
	if d.hash == nil {
		d.hash = sha256.New()
	}
	d.line = append(hex.AppendEncode(append(append(d.line[:0], id...), ' '), inputCommitment[:]), '\n')
	d.hash.Write(d.line)
}

// Sum returns the digest of the lines so far.
func (d *LinesDigest) Sum() receipt.Digest {
	if d.hash == nil {
		return sha256.Sum256(nil)
	}
	return receipt.Digest(d.hash.Sum(nil))
}
