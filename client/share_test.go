package client

import (
	"strconv"
	"testing"
)

// One gateway answers no submission. Without a share, its submissions would come to hold all of maxUploading.
func TestAGatewayThatHoldsSubmissionsGetsOnlyItsShare(t *testing.T) {
	gs, err := newGateways(Config{Gateways: []string{"https://a.test", "https://b.test", "https://c.test"}})
	if err != nil {
		t.Fatal(err)
	}
	stuck, held := gs.all[0], 0
	for i := range 10 * maxSubmitting {
		if gs.order(call{submission: true, about: strconv.Itoa(i)}, nil)[0] == stuck {
			stuck.uploading.Add(uploadWeight(nil))
			held++
		}
	}
	if want := maxSubmitting/len(gs.all) + 1; held != want {
		t.Errorf("it holds %d submissions, and its share is %d", held, want)
	}
}
