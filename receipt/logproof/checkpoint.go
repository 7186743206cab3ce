// Package logproof is the public format of the network's transparency log, and its verifier.
//
// A receipt shows that a score is right. The log shows that it is the score that the network
// gave, and that none was left out. It has an entry for each segment of outcomes, and each entry has
// the root of a tree with a leaf for each outcome. Both trees are those of RFC 6962, and checkpoints and
// inclusion files are in C2SP's formats. docs/design/log.md specifies all of it.
//
// It promises to accept only what the log's key has signed, or what a path ties to a signed root. Of
// the project, the package imports only receipt, and it builds for WebAssembly.
package logproof

import (
	"cmp"
	"encoding/base64"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/mod/sumdb/note"
	"golang.org/x/mod/sumdb/tlog"
)

var (
	// ErrMalformed rejects a file that is not what it should be.
	ErrMalformed = errors.New("not well formed")
	// ErrSignature rejects a note that the log's key did not sign.
	ErrSignature = errors.New("not signed by the log's key")
	// ErrOtherKey comes with ErrSignature if the note claims to be signed by another key of the log that it names.
	ErrOtherKey = errors.New("it names another key of this log; if the key has been replaced, get the new one from the operator, and give the old one after it and a comma")
	// ErrFork says that two signed checkpoints can't be of one history. Together they are
	// evidence against the operator, so keep both.
	ErrFork = errors.New("the log has been forked or rewritten")
)

// A Key verifies what one cluster's log signs. It is public.
type Key struct {
	// verifiers has the log's present key, and then any retired ones.
	verifiers []note.Verifier
}

// ParseKey reads a verifier key, such as log_key in cluster.json. Retired keys may follow,
// each after a comma. What they signed is then accepted too. Their names may differ, since a cluster that is
// restored without its old folder continues the log under a new name.
func ParseKey(text string) (*Key, error) {
	var k Key
	for each := range strings.SplitSeq(text, ",") {
		v, err := note.NewVerifier(strings.TrimSpace(each))
		if err != nil {
			return nil, fmt.Errorf("the log's key: %w", err)
		}
		if slices.ContainsFunc(k.verifiers, func(other note.Verifier) bool { return other.KeyHash() == v.KeyHash() }) {
			return nil, errors.New("one of the log's keys is given twice")
		}
		k.verifiers = append(k.verifiers, v)
	}
	return &k, nil
}

// Present returns k without its retired keys. Use it for whatever the network sends now,
// since a key may have been retired because it was stolen.
func (k *Key) Present() *Key { return &Key{k.verifiers[:1]} }

// open returns the lines of a note that k signed. The line numbered origin must be the key's
// name, or that and an incarnation.
func (k *Key) open(signed []byte, origin int) ([]string, error) {
	// Each key is tried alone. Otherwise a false line for one would void another's true signature, and
	// a note that a client has accepted could not be opened once the key had been replaced.
	var refusal error
	for _, v := range k.verifiers {
		n, err := note.Open(signed, note.VerifierList(v))
		if err != nil {
			refusal = cmp.Or(refusal, err)
			continue
		}
		if !isOfLog(n, origin, v.Name()) {
			return nil, fmt.Errorf("%w: it does not name the log as its origin", ErrMalformed)
		}
		return linesOf(n), nil
	}
	if k.namesOtherKey(signed, origin) {
		refusal = ErrOtherKey
	}
	return nil, fmt.Errorf("%w: %w", ErrSignature, refusal)
}

func linesOf(n *note.Note) []string { return strings.Split(strings.TrimSuffix(n.Text, "\n"), "\n") }

var originSuffix = regexp.MustCompile(`^(/[1-9][0-9]*-[0-9a-f]{16})?$`)

func isOfLog(n *note.Note, origin int, name string) bool {
	lines := linesOf(n)
	return len(lines) > origin && strings.HasPrefix(lines[origin], name) && originSuffix.MatchString(lines[origin][len(name):])
}

// namesOtherKey reports whether a note has a line of a key that is not among k's, and that could open it.
func (k *Key) namesOtherKey(signed []byte, origin int) bool {
	_, err := note.Open(signed, note.VerifierList())
	unknown, ok := errors.AsType[*note.UnverifiedNoteError](err)
	return ok && slices.ContainsFunc(unknown.Note.UnverifiedSigs, func(s note.Signature) bool {
		given := slices.ContainsFunc(k.verifiers, func(v note.Verifier) bool { return v.Name() == s.Name && v.KeyHash() == s.Hash })
		return !given && isOfLog(unknown.Note, origin, s.Name)
	})
}

// A Checkpoint fixes the log up to some size (c2sp.org/tlog-checkpoint).
type Checkpoint struct {
	// Origin is the name of the log's key. After a restore it also names the incarnation, since
	// a log must never sign two histories.
	Origin string    `json:"origin"`
	Size   int64     `json:"size"`
	Root   tlog.Hash `json:"root"`
}

// Sign returns the checkpoint as a signed note.
func (c Checkpoint) Sign(signers ...note.Signer) ([]byte, error) {
	return note.Sign(&note.Note{Text: fmt.Sprintf("%s\n%d\n%v\n", c.Origin, c.Size, c.Root)}, signers...)
}

// OpenCheckpoint inverts Sign.
func (k *Key) OpenCheckpoint(signed []byte) (Checkpoint, error) {
	lines, err := k.open(signed, 0)
	if err != nil {
		return Checkpoint{}, fmt.Errorf("the checkpoint: %w", err)
	}
	return parseCheckpoint(lines)
}

var errMalformedCheckpoint = fmt.Errorf("the checkpoint: %w", ErrMalformed)

func parseCheckpoint(lines []string) (Checkpoint, error) {
	if len(lines) == 3 {
		size, badSize := parseIndex(lines[1])
		root, badRoot := tlog.ParseHash(lines[2])
		if badSize == nil && badRoot == nil && root.String() == lines[2] {
			return Checkpoint{lines[0], size, root}, nil
		}
	}
	return Checkpoint{}, errMalformedCheckpoint
}

// parseIndex reads a decimal number with no sign or leading zero. Package tlog overflows on one near 2^63.
func parseIndex(text string) (int64, error) {
	n, err := strconv.ParseUint(text, 10, 56)
	if err != nil || strconv.FormatUint(n, 10) != text {
		return 0, ErrMalformed
	}
	return int64(n), nil
}

// Extends returns ErrFork unless the proof shows that c's tree begins with old's, which is no larger
// (log.md, section "Formats"). The proof is a hash in base64 on each line. It does not compare the
// origins.
func (c Checkpoint) Extends(old Checkpoint, proof []byte) error {
	hashes, err := parseHashes(string(proof))
	if err == nil && old.Size > 0 {
		err = tlog.CheckTree(hashes, c.Size, c.Root, old.Size, old.Root)
	}
	if err != nil {
		return fmt.Errorf("%w: its tree of size %d does not extend that of size %d: %w", ErrFork, c.Size, old.Size, err)
	}
	return nil
}

// FormatHashes writes a hash in base64 on each line.
func FormatHashes(hashes []tlog.Hash) []byte {
	text := make([]byte, 0, len(hashes)*(base64.StdEncoding.EncodedLen(tlog.HashSize)+1))
	for _, h := range hashes {
		text = append(base64.StdEncoding.AppendEncode(text, h[:]), '\n')
	}
	return text
}

func parseHashes(text string) (hashes []tlog.Hash, _ error) {
	for line := range strings.Lines(text) {
		h, err := tlog.ParseHash(strings.TrimSuffix(line, "\n"))
		if err != nil {
			return nil, fmt.Errorf("%w: %w", ErrMalformed, err)
		}
		hashes = append(hashes, h)
	}
	return hashes, nil
}
