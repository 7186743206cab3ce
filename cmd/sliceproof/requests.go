package main

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"strconv"

	"github.com/sliceproof/sliceproof/internal/tool/csvinput"
	"github.com/sliceproof/sliceproof/receipt"
)

// A requestLine is one request of a file, ready to be proved.
type requestLine struct {
	number  int // from 0: its line, or in a table its row
	id      string
	claim   receipt.Claim
	bare    *receipt.Request // if it has no salt, and is to be given one
	refusal string           // why the card refuses the request, which then has no claim
}

// keep says what readRequests keeps besides the claims.
type keep struct {
	bare    bool // each request that has no salt
	refused bool // a line for each request that the card refuses, which is otherwise an error
}

// A lineError refuses the request on a line, counted from 1 as editors do.
type lineError struct {
	line int
	error
}

// readRequests quantizes the requests of a table, or of a file that has one on each line.
func (f tableFlags) readRequests(path string, card *receipt.Card, kept keep) (lines []requestLine, _ error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	add := func(number, line int, request *receipt.Request) error {
		claim, err := card.Quantize(request)
		if err != nil && !kept.refused {
			return &lineError{line, err}
		}
		lines = append(lines, requestLine{number: number, id: cmp.Or(request.ID, strconv.Itoa(number)), claim: claim})
		if err != nil {
			lines[len(lines)-1].refusal = err.Error()
		}
		if kept.bare && len(request.Salt) == 0 {
			lines[len(lines)-1].bare = request
		}
		return nil
	}
	if csvinput.Named(path) {
		err = csvinput.Read(file, card, f.options(), func(line int, request *receipt.Request) error { return add(len(lines), line, request) })
	} else {
		err = readJSONLines(file, func(line int, request *receipt.Request) error { return add(line-1, line, request) })
	}
	if bad, ok := errors.AsType[*lineError](err); ok {
		return nil, fmt.Errorf("%s:%d: %w", path, bad.line, bad.error)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if lines == nil {
		return nil, fmt.Errorf("%s holds no request", path)
	}
	return lines, nil
}

// splitLines is bufio.ScanLines, and also ends a line at a lone carriage return. It searches each byte once, since
// a picture's line has megabytes, and decoded text arrives a few kilobytes at a time.
func splitLines() bufio.SplitFunc {
	searched := 0
	return func(data []byte, atEOF bool) (int, []byte, error) {
		found := bytes.IndexAny(data[searched:], "\r\n")
		if found < 0 && !atEOF {
			searched = len(data)
			return 0, nil, nil
		}
		end := searched + found
		searched = 0
		if found >= 0 && end+1 < len(data) && data[end] == '\r' && data[end+1] != '\n' {
			return end + 1, data[:end], nil
		}
		return bufio.ScanLines(data, atEOF)
	}
}

// readJSONLines yields the request on each line that is not blank, or else one that is laid out over all the lines.
func readJSONLines(file io.Reader, yield func(line int, request *receipt.Request) error) error {
	scanner := bufio.NewScanner(csvinput.Text(file))
	scanner.Buffer(nil, receipt.MaxRequestSize)
	scanner.Split(splitLines())
	for line, first := 1, true; scanner.Scan(); line++ {
		text := scanner.Bytes()
		if len(bytes.TrimSpace(text)) == 0 {
			continue
		}
		request, err := receipt.ParseRequest(text)
		if err != nil && first {
			whole := bytes.Clone(text)
			for len(whole) < receipt.MaxRequestSize && scanner.Scan() {
				whole = append(append(whole, '\n'), scanner.Bytes()...)
			}
			if json.Valid(whole) {
				request, err = receipt.ParseRequest(whole)
			}
		}
		if err != nil {
			return &lineError{line, err}
		}
		if err := yield(line, request); err != nil {
			return err
		}
		first = false
	}
	return scanner.Err()
}
