package receipt

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/sliceproof/sliceproof/internal/strictjson"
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
}

// MaxSalt is the length of the longest salt.
const MaxSalt = 1024

type requestJSON[T any] struct {
	ID          string          `json:"id,omitempty"`
	Model       string          `json:"model,omitempty"`
	Commitments json.RawMessage `json:"commitments,omitempty"`
	Inputs      []T             `json:"inputs"`
	Parameters  struct {
		Salt string `json:"salt,omitempty"`
	} `json:"parameters,omitzero"`
}

var requestFields = []string{
	"id", "model", "commitments", "parameters", "parameters.salt",
	"inputs", "inputs.name", "inputs.shape", "inputs.datatype", "inputs.data",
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
	if len(r.Commitments) > 0 {
		j.Commitments, _ = json.Marshal(r.Commitments) // digests always encode
	}
	return json.Marshal(j)
}

// ParseRequest reads a request file. Its errors say which field is wrong, and why.
func ParseRequest(b []byte) (*Request, error) {
	if r, err := parseRequest(strictjson.Lift(b, "data")); err == nil {
		return r, nil
	}
	return parseRequest(b, nil) // so that the error speaks of the file as it is
}

func parseRequest(b []byte, lifted strictjson.Arrays) (*Request, error) {
	var j requestJSON[tensorJSON[json.RawMessage]]
	if err := strictjson.Unmarshal(b, &j, requestFields); err != nil {
		return nil, err
	}
	r := &Request{ID: j.ID, Model: j.Model}
	var err error
	if r.ID != "" {
		if err = CheckID(r.ID); err != nil {
			return nil, err
		}
	}
	if r.Salt, err = hex.DecodeString(j.Parameters.Salt); err != nil || len(r.Salt) > MaxSalt {
		return nil, fmt.Errorf("parameters.salt: must be at most %d bytes, in hex", MaxSalt)
	}
	if r.Commitments, err = parseCommitments(j.Commitments); err != nil {
		return nil, fmt.Errorf("commitments: %w", err)
	}
	if len(j.Inputs) == 0 {
		return nil, errors.New("inputs: there are none")
	}
	for _, input := range j.Inputs {
		t := Tensor{Name: input.Name, Shape: input.Shape, Datatype: input.Datatype, Data: lifted.Get(input.Data)}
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

// parseCommitments refuses an empty list and null, since a caller who meant to pin
// some versions would otherwise take any.
func parseCommitments(raw json.RawMessage) ([]Digest, error) {
	const most = 256
	if raw == nil {
		return nil, nil
	}
	var texts []string
	if bytes.Count(raw, []byte{','}) >= most || json.Unmarshal(raw, &texts) != nil || len(texts) == 0 {
		return nil, fmt.Errorf("must be a list of 1 to %d model commitments", most)
	}
	commitments := make([]Digest, len(texts))
	for i, text := range texts {
		var err error
		if commitments[i], err = ParseDigest(text); err != nil {
			return nil, err
		}
	}
	return commitments, nil
}
