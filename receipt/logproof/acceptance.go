package logproof

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"golang.org/x/mod/sumdb/note"

	"github.com/sliceproof/sliceproof/receipt"
)

// acceptanceHeader is the first line, where a checkpoint has its origin. No origin looks like it, so an acceptance
// can't pass for a checkpoint.
const acceptanceHeader = "sliceproof acceptance v1"

// maxAcceptanceSize leaves room for dozens of signatures. A client holds one acceptance for each open request.
const maxAcceptanceSize = 8 << 10

// An Acceptance is the operator's signed statement that a request was recorded. If the log never gives the request
// an outcome, the acceptance is the tenant's evidence of that.
type Acceptance struct {
	Origin                 string
	Time                   time.Time
	Tenant, ID             string
	Model, InputCommitment receipt.Digest
}

// Sign returns the acceptance as a signed note.
func (a Acceptance) Sign(signers ...note.Signer) ([]byte, error) {
	return a.sign(acceptanceHeader, "", signers)
}

// sign ends the note's text with more lines.
func (a Acceptance) sign(header, more string, signers []note.Signer) ([]byte, error) {
	if err := errors.Join(receipt.CheckTenant(a.Tenant), receipt.CheckID(a.ID)); err != nil {
		return nil, err // a newline in either would forge the lines that follow
	}
	text := fmt.Sprintf("%s\n%s\n%s\n%s\n%s\n%v\n%v\n%s",
		header, a.Origin, a.Time.UTC().Format(time.RFC3339Nano), a.Tenant, a.ID, a.Model, a.InputCommitment, more)
	return note.Sign(&note.Note{Text: text}, signers...)
}

// OpenAcceptance inverts Sign.
func (k *Key) OpenAcceptance(signed []byte) (Acceptance, error) {
	a, _, err := k.openAcceptance(signed, acceptanceHeader, 0)
	return a, err
}

// ReadAcceptance is OpenAcceptance for a caller who has no key. It checks no signature.
func ReadAcceptance(signed []byte) (Acceptance, error) {
	a, _, err := readAcceptance(signed, acceptanceHeader, 0)
	return a, err
}

var errMalformedAcceptance = fmt.Errorf("the acceptance: %w", ErrMalformed)

// openAcceptance inverts sign, for a note with so many more lines.
func (k *Key) openAcceptance(signed []byte, header string, more int) (Acceptance, []string, error) {
	if len(signed) > maxAcceptanceSize {
		return Acceptance{}, nil, fmt.Errorf("%w: it is longer than %d bytes", errMalformedAcceptance, maxAcceptanceSize)
	}
	lines, err := k.open(signed, 1)
	if err != nil {
		return Acceptance{}, nil, fmt.Errorf("the acceptance: %w", err)
	}
	return parseAcceptance(lines, header, more)
}

func readAcceptance(signed []byte, header string, more int) (Acceptance, []string, error) {
	if len(signed) > maxAcceptanceSize {
		return Acceptance{}, nil, errMalformedAcceptance
	}
	text, _, _ := strings.Cut(string(signed), "\n\n")
	return parseAcceptance(strings.Split(text, "\n"), header, more)
}

func parseAcceptance(lines []string, header string, more int) (Acceptance, []string, error) {
	if len(lines) == 7+more && lines[0] == header {
		at, badTime := time.Parse(time.RFC3339Nano, lines[2])
		model, badModel := receipt.ParseDigest(lines[5])
		input, badInput := receipt.ParseDigest(lines[6])
		if errors.Join(badTime, badModel, badInput) == nil {
			return Acceptance{lines[1], at, lines[3], lines[4], model, input}, lines[7:], nil
		}
	}
	return Acceptance{}, nil, errMalformedAcceptance
}
