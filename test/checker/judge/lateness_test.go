package judge

import "testing"

func TestWhoWasLate(t *testing.T) {
	for _, c := range []struct {
		name string
		Lateness
		kept bool
	}{
		{"all on time", Lateness{Accepted: 1000, OnTime: 990}, true},
		{"seen late by idle clients", Lateness{Accepted: 1000, OnTime: 989, Sampled: 100, SampledOnTime: 100}, false},
		{"seen late by busy clients", Lateness{Accepted: 1000, OnTime: 100, Sampled: 100, SampledOnTime: 99, HeldUp: 0.3}, true},
		{"and by the timekeeper", Lateness{Accepted: 1000, OnTime: 100, Sampled: 100, SampledOnTime: 98, HeldUp: 0.3}, false},
		{"with too small a sample", Lateness{Accepted: 1000, OnTime: 100, Sampled: 99, SampledOnTime: 99, HeldUp: 0.3}, false},
		{"provably late", Lateness{Accepted: 1000, OnTime: 100, ProvenLate: 11, Sampled: 100, SampledOnTime: 100, HeldUp: 0.3}, false},
	} {
		if c.Lateness.kept() != c.kept {
			t.Errorf("%s: the promise was kept: %v", c.name, !c.kept)
		}
	}
}

// The deadline is 10 s. All the receipts are of one batch.
func TestWhatProvesLateness(t *testing.T) {
	const slow = "1 2 put a 202; 3 15 get a 200; 16 17 receipt a 200"
	for text, late := range map[string]int{
		slow:                       0,
		slow + "; 11 14 get a 202": 0,
		slow + "; 13 14 get a 202": 1,
		slow + "; 12 13 put b 202; 13 14 get b 202; 14 15 receipt b 200": 1,
	} {
		h := script(t, text)
		for i := range h.Calls {
			h.Calls[i].Proof = "one"
		}
		if l := Judge(h).Figures.Lateness; l.ProvenLate != late {
			t.Errorf("%s: %v", text, l)
		}
	}
}

func TestLateRequestsAreListedInStretches(t *testing.T) {
	h := script(t, "1 2 put a 202; 3 15 get a 200; 4 5 put b 202; 6 20 get b 200; 7 8 put c 202; 9 10 get c 200; 30 31 put d 202; 32 45 get d 200")
	late := Judge(h).Figures.Late
	if len(late) != 2 || late[0].Requests != 2 || late[0].Worst != 16 || late[1].Requests != 1 {
		t.Errorf("%v", late)
	}
}
