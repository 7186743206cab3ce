package receipt

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/sliceproof/sliceproof/internal/base/service"
	"github.com/sliceproof/sliceproof/internal/base/strictjson"
)

// A Request is an inference request of the Open Inference Protocol, for one claim.
type Request struct {
	ID    string // empty if the request names none
	Model string
	// Commitments, if there are any, are the only versions of the model for which the
	// request may be accepted. They are a condition, and no part of the claim.
	Commitments []Digest
	Inputs      []Tensor
	// Salt keeps someone who can guess the input from confirming it by its
	// commitment. It is optional.
	Salt []byte
	// ServiceClass is "live", "standard", or empty for the default. It says how soon the result is needed, and is no part of the claim.
	ServiceClass string
	// LeastLength has a request whose length varies proved in a class that holds at least so many positions, or else in the
	// longest. Its receipt then shows less of its length. It is no part of the claim.
	LeastLength int
}

// MaxSalt is the length of the longest salt.
const MaxSalt = 1024

type requestJSON[T any] struct {
	ID          string          `json:"id,omitempty"`
	Model       string          `json:"model,omitempty"`
	ModelName   json.RawMessage `json:"model_name,omitempty"`
	Commitments json.RawMessage `json:"commitments,omitempty"`
	Inputs      []T             `json:"inputs"`
	Parameters  struct {
		Salt string `json:"salt,omitempty"`
		// Commitments are joined by commas here, since the protocol allows no list among the parameters.
		Commitments  json.RawMessage `json:"commitments,omitempty"`
		ServiceClass json.RawMessage `json:"service_class,omitempty"`
		LeastLength  json.RawMessage `json:"least_length,omitempty"`
	} `json:"parameters,omitzero"`
}

// MarshalJSON writes a request file.
func (r *Request) MarshalJSON() ([]byte, error) {
	j := requestJSON[tensorJSON[any]]{ID: r.ID, Model: r.Model}
	for _, t := range r.Inputs {
		input, err := t.toJSON()
		if err != nil {
			return nil, err
		}
		j.Inputs = append(j.Inputs, input)
	}
	j.Parameters.Salt = hex.EncodeToString(r.Salt)
	if r.ServiceClass != "" {
		j.Parameters.ServiceClass, _ = json.Marshal(r.ServiceClass) // strings always encode
	}
	if r.LeastLength != 0 {
		j.Parameters.LeastLength = strconv.AppendInt(nil, int64(r.LeastLength), 10)
	}
	if len(r.Commitments) > 0 {
		j.Commitments, _ = json.Marshal(r.Commitments) // digests always encode
	}
	return json.Marshal(j)
}

// ParseRequest reads a request file that is to be scored. Its errors say which field is wrong, and why. A field
// that it doesn't know is wrong, since that may be a misspelt salt or pin.
func ParseRequest(b []byte) (*Request, error) {
	r, j, err := parseLifted(b, strictjson.Unmarshal)
	if err != nil {
		return nil, err
	}
	var name string
	if j.ModelName != nil && json.Unmarshal(j.ModelName, &name) != nil {
		return nil, errModelName
	}
	if r.ServiceClass, err = parseServiceClass(j.Parameters.ServiceClass); err != nil {
		return nil, err
	}
	if r.LeastLength, err = parseLeastLength(j.Parameters.LeastLength); err != nil {
		return nil, err
	}
	return r.withAliases(name, j.Parameters.Commitments)
}

func parseServiceClass(raw json.RawMessage) (name string, _ error) {
	if raw != nil && (json.Unmarshal(raw, &name) != nil || name != service.Live.String() && name != service.Standard.String()) {
		return "", errors.New(`parameters.service_class: must be "live" or "standard"; only a whole job can be bulk`)
	}
	return name, nil
}

func parseLeastLength(raw json.RawMessage) (length int, _ error) {
	if raw != nil && (json.Unmarshal(raw, &length) != nil || length < 1 || length > MaxLength) {
		return 0, fmt.Errorf("parameters.least_length: must be an integer from 1 to %d", MaxLength)
	}
	return length, nil
}

var errModelName = errors.New("model_name: must be a string, and the same as any model")

// withAliases takes the fields in which the protocol's clients give the model and the commitments.
func (r *Request) withAliases(name string, joined json.RawMessage) (_ *Request, err error) {
	if name != "" && r.Model != "" && name != r.Model {
		return nil, errModelName
	}
	r.Model = cmp.Or(r.Model, name)
	if joined != nil {
		if r.Commitments != nil {
			return nil, errors.New("commitments: is given twice, at the top and in parameters")
		}
		if r.Commitments, err = parseJoinedCommitments(joined); err != nil {
			return nil, fmt.Errorf("parameters.commitments: %w", err)
		}
	}
	return r, nil
}

// ParseScoredRequest reads a request file that is to be compared with a receipt (protocol.md, section 3). It ignores the
// fields that are no part of the claim, so that a file which any release has scored can be checked for ever.
func ParseScoredRequest(b []byte) (*Request, error) {
	r, _, err := parseLifted(b, strictjson.UnmarshalClaim)
	return r, err
}

// MaxRequestSize bounds a request file that is compared with a receipt. It leaves room to spell out each value of the widest input.
const MaxRequestSize = 64 * MaxWidth

// mostInputs is more than a card has room for.
const mostInputs = MaxCardSize / 32

type rawRequest = requestJSON[tensorJSON[json.RawMessage]]

func parseLifted(b []byte, unmarshal func([]byte, any) error) (r *Request, j rawRequest, err error) {
	if err := strictjson.CheckObjects(b, mostInputs); err != nil {
		return nil, j, err
	}
	parse := func(text []byte, lifted strictjson.Arrays) {
		j = rawRequest{}
		if err = unmarshal(text, &j); err == nil {
			f := RequestFields{ID: j.ID, Model: j.Model, Salt: j.Parameters.Salt, Commitments: j.Commitments}
			for _, t := range j.Inputs {
				f.Inputs = append(f.Inputs, InputFields{t.Name, t.Shape, t.Datatype, t.Data, lifted.Get(t.Data)})
			}
			r, err = f.claim()
		}
	}
	if parse(strictjson.Lift(b, "data")); err != nil {
		parse(b, nil) // so that the error speaks of the file as it is
	}
	return r, j, err
}

// RequestFields are the fields of a request file, for a server that has split a body of its own into them.
// Each piece of JSON must be valid, with no space around it, or nil if the field is absent.
type RequestFields struct {
	ID, Model, ModelName string
	Commitments          json.RawMessage
	Inputs               []InputFields

	// These are among the file's parameters.
	Salt                                         string
	JoinedCommitments, ServiceClass, LeastLength json.RawMessage
}

// InputFields are the fields of one input.
type InputFields struct {
	Name     string
	Shape    []int
	Datatype string
	Data     json.RawMessage
	Numbers  []float64 // in place of Data, if that has been read already
}

// Request checks and reads the fields, as ParseRequest does a file's.
func (f *RequestFields) Request() (*Request, error) {
	r, err := f.claim()
	if err != nil {
		return nil, err
	}
	if r.ServiceClass, err = parseServiceClass(f.ServiceClass); err != nil {
		return nil, err
	}
	if r.LeastLength, err = parseLeastLength(f.LeastLength); err != nil {
		return nil, err
	}
	return r.withAliases(f.ModelName, f.JoinedCommitments)
}

// claim reads the fields that a verifier does.
func (f *RequestFields) claim() (*Request, error) {
	r := &Request{ID: f.ID, Model: f.Model}
	var err error
	if r.ID != "" {
		if err = CheckID(r.ID); err != nil {
			return nil, err
		}
	}
	if r.Salt, err = hex.DecodeString(f.Salt); err != nil || len(r.Salt) > MaxSalt {
		return nil, fmt.Errorf("parameters.salt: must be at most %d bytes, in hex", MaxSalt)
	}
	if r.Commitments, err = parseCommitments(f.Commitments); err != nil {
		return nil, fmt.Errorf("commitments: %w", err)
	}
	if len(f.Inputs) == 0 {
		return nil, errors.New("inputs: there are none")
	}
	for _, input := range f.Inputs {
		t := Tensor{Name: input.Name, Shape: input.Shape, Datatype: input.Datatype, Data: input.Numbers}
		if t.Data == nil {
			err = t.parseData(input.Data)
		} else if t.Datatype == "BYTES" {
			err = errors.New("numbers in place of strings")
		}
		if err != nil {
			return nil, fmt.Errorf("input %.80q: %w", t.Name, err)
		}
		r.Inputs = append(r.Inputs, t)
	}
	return r, nil
}

const maxCommitments = 256

// parseCommitments refuses an empty list and null, since a caller who meant to pin
// some versions would otherwise take any.
func parseCommitments(raw json.RawMessage) ([]Digest, error) {
	if raw == nil {
		return nil, nil
	}
	var texts []string
	if bytes.Count(raw, []byte{','}) >= maxCommitments || json.Unmarshal(raw, &texts) != nil || len(texts) == 0 {
		return nil, fmt.Errorf("must be a list of 1 to %d model commitments", maxCommitments)
	}
	return parseDigests(texts)
}

func parseJoinedCommitments(raw json.RawMessage) ([]Digest, error) {
	var joined string
	if bytes.Count(raw, []byte{','}) >= maxCommitments || json.Unmarshal(raw, &joined) != nil || joined == "" {
		return nil, fmt.Errorf("must be a string of 1 to %d model commitments, joined by commas", maxCommitments)
	}
	return parseDigests(strings.SplitN(strings.ReplaceAll(joined, " ", ""), ",", maxCommitments))
}

func parseDigests(texts []string) ([]Digest, error) {
	commitments := make([]Digest, len(texts))
	for i, text := range texts {
		var err error
		if commitments[i], err = ParseDigest(text); err != nil {
			return nil, err
		}
	}
	return commitments, nil
}
