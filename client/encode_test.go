package client_test

import (
	"io"
	"math/rand/v2"
	"net/http"
	"testing"

	"github.com/sliceproof/sliceproof/receipt"
)

func TestAPictureFitsInABody(t *testing.T) {
	picture, random := receipt.Tensor{Name: "x", Datatype: "FP32", Shape: []int{1, 3, 384, 384}}, rand.New(rand.NewPCG(1, 2))
	for range 3 * 384 * 384 {
		picture.Data = append(picture.Data, float64(float32(random.NormFloat64())))
	}
	request, bodies := &receipt.Request{ID: "a", Model: "fraud", Inputs: []receipt.Tensor{picture}}, make(chan []byte, 1)
	connect((&gateway{before: func(w http.ResponseWriter, r *http.Request) bool {
		if body, err := io.ReadAll(r.Body); err == nil && len(bodies) == 0 {
			bodies <- body
		}
		return answering(400)(w, r)
	}}).start(t)).Submit(t.Context(), request)
	if body := <-bodies; len(body) > 8<<20 || must(receipt.ParseRequest(body)).Fingerprint() != request.Fingerprint() {
		t.Errorf("the body has %d bytes, or other values", len(body))
	}
}
