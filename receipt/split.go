package receipt

import "bytes"

// Split cuts a receipt into three parts, whose concatenation is the file: the start,
// which all receipts of a model share; the request's own part; and the proof, which all
// receipts of a batch share. It is for storing receipts, and verifies nothing.
func Split(file []byte) (start, own, proof []byte, _ error) {
	r, card, err := decode(file)
	if err != nil {
		return nil, nil, nil, err
	}
	ownAt, proofAt := bytes.Index(file, card)+len(card), len(file)-len(r.Proof)
	return file[:ownAt], file[ownAt:proofAt], file[proofAt:], nil
}
