package main

import (
	"encoding/binary"
	"encoding/json/v2"
	"errors"
	"fmt"
	"io"
	"math"

	"github.com/sliceproof/sliceproof/internal/tool/jsonl"
	"github.com/sliceproof/sliceproof/receipt"
)

// An arrayPage is some rows of a job, as the Python package passes them. It would take Python a minute to spell out a million claims.
type arrayPage struct {
	// Each row has one of each, which may be empty.
	IDs    []string `json:"ids"`
	Salts  [][]byte `json:"salts"`
	Inputs []struct {
		Name     string `json:"name"`
		Shape    []int  `json:"shape"` // of one row
		Datatype string `json:"datatype"`
		// One of these has the values, row after row. The numbers are float64s, little-endian.
		Numbers []byte   `json:"numbers"`
		Text    []string `json:"text"`
	} `json:"inputs"`
}

// readArrays is a submit.Job's Table for such pages.
func readArrays(file io.Reader, yield func(line int, request *receipt.Request) error) error {
	line := 0
	return jsonl.Read(file, parseArrayPage, func(_ int, requests []receipt.Request) error {
		for i := range requests {
			line++
			if r := &requests[i]; r.ID != "" && receipt.CheckID(r.ID) != nil {
				return fmt.Errorf("line %d: %w", line, receipt.CheckID(r.ID))
			} else if err := yield(line, r); err != nil {
				return err
			}
		}
		return nil
	})
}

func parseArrayPage(text []byte) ([]receipt.Request, error) {
	var page arrayPage
	if err := json.Unmarshal(text, &page); err != nil {
		return nil, err
	}
	rows := len(page.IDs)
	if len(page.Salts) != rows {
		return nil, errors.New("each row needs an ID and a salt")
	}
	requests := make([]receipt.Request, rows)
	for row := range requests {
		r := receipt.Request{ID: page.IDs[row], Salt: page.Salts[row]}
		for _, in := range page.Inputs {
			texts := len(in.Text) / rows
			t := receipt.Tensor{Name: in.Name, Shape: in.Shape, Datatype: in.Datatype, Data: make([]float64, len(in.Numbers)/8/rows), Text: in.Text[row*texts:][:texts]}
			for i := range t.Data {
				t.Data[i] = math.Float64frombits(binary.LittleEndian.Uint64(in.Numbers[8*(row*len(t.Data)+i):]))
			}
			r.Inputs = append(r.Inputs, t)
		}
		requests[row] = r
	}
	return requests, nil
}
