package codec

import "testing"

// A catalog has an entry for each tenant of each canary.
func TestAMapOfAHundredCanariesForTwoThousandTenantsCanBeRead(t *testing.T) {
	written, read := map[int]bool{}, map[int]bool{}
	for i := range 100 * 2000 {
		written[i] = true
	}
	if err := Unmarshal(Marshal(written), &read); err != nil || len(read) != len(written) {
		t.Error(len(read), err)
	}
}
