package network

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/test/e2e"
)

// limits holds a tenant to its rate over both gateways, and changes its limits while they run.
func (s *story) limits(t *testing.T) {
	var tenant struct{ Token string }
	sent := 0
	put := func(id string) (code int, body string) {
		sent++
		code, answer := s.Call(tenant.Token, "PUT", s.Layout.Gateways[sent%2]+"/v1/requests/"+id, s.claim)
		return code, string(answer)
	}
	set := func(flags, shown string) {
		s.Run(t, 0, &tenant, "tenant add limited --dir cluster", flags)
		for _, gateway := range s.Layout.Gateways {
			e2e.Eventually(t, func() bool {
				_, body := s.Call(tenant.Token, "GET", gateway+"/v1/models", "")
				return strings.Contains(string(body), shown)
			})
		}
	}
	s.Run(t, 2, nil, "tenant add limited --dir cluster --rate=-1")
	s.Run(t, 2, nil, "tenant add limited --dir cluster --models a,,b")
	set("--rate 3 --models pricing", `"rate":3,"models":["pricing"]`)
	token := tenant.Token
	if code, body := put("other"); code != 404 {
		t.Fatalf("a model that is not on its list got %d %s", code, body)
	}

	set("--models pricing,fraud", `"rate":3,"models":["pricing","fraud"]`)
	said := string(e2e.Must(s.Command(t.Context(), "tenant add limited --dir cluster --models fruad,fraud").CombinedOutput()))
	if strings.Count(said, "warning:") != 1 || !strings.Contains(said, `no model named "fruad"`) {
		t.Errorf("a misspelt model's name got %s", said)
	}
	if tenant.Token != token {
		t.Fatal("its token changed with its limits")
	}
	var accepted []string
	start, limited := time.Now(), 0
	for len(accepted) < 12 && time.Since(start) < e2e.Patience {
		id := fmt.Sprint("r", sent)
		if code, body := put(id); code < 300 {
			accepted = append(accepted, id)
		} else if code == 429 && strings.Contains(body, "your limit is 3") {
			limited++
		}
		time.Sleep(10 * time.Millisecond)
	}
	// A slow machine can only make this take longer.
	if took := time.Since(start); len(accepted) < 12 || took < 3*time.Second {
		t.Errorf("%d were accepted in %v, and %d refused", len(accepted), took, limited)
	}
	for _, id := range accepted {
		if code, body := put(id); code == 429 {
			t.Errorf("a known ID got %s", body)
		}
	}
	set("--rate 0 --models=", `},"models":[{`)
}
