package pki

import (
	"crypto/x509"
	"testing"
	"testing/synctest"
	"time"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func TestATenantsCopyOfTheAuthorityOutlastsThreeReplacements(t *testing.T) {
	dir := t.TempDir()
	kept := must(NewAuthority(dir, nil)).Trusted.Pool()
	for replacements := 1; replacements <= 4; replacements++ {
		a := must(NewAuthority(dir, must(LoadAuthority(dir))))
		must(0, a.Retire(dir))
		public, sent := must(a.IssuePublic("api.example")), x509.NewCertPool()
		for _, der := range public.Certificate.Certificate[1:] {
			sent.AddCert(must(x509.ParseCertificate(der)))
		}
		_, err := public.Leaf.Verify(x509.VerifyOptions{DNSName: "api.example", Roots: kept, Intermediates: sent})
		if (err == nil) != (replacements <= 3) {
			t.Errorf("after %d replacements: %v", replacements, err)
		}
	}
}

// One replacement was made by a clock that was a month ahead, and the next by a right one. Every chain passes through both.
func TestAnAuthorityFromAClockThatWasAheadBreaksNoLaterChain(t *testing.T) {
	dir := t.TempDir()
	var kept *x509.CertPool
	synctest.Test(t, func(*testing.T) { // each of which begins at the same time
		first := must(NewAuthority(dir, nil))
		kept = first.Trusted.Pool()
		time.Sleep(30 * 24 * time.Hour)
		must(NewAuthority(dir, first))
	})
	synctest.Test(t, func(t *testing.T) {
		public, sent := must(must(NewAuthority(dir, must(LoadAuthority(dir)))).IssuePublic("api.example")), x509.NewCertPool()
		for _, der := range public.Certificate.Certificate[1:] {
			sent.AddCert(must(x509.ParseCertificate(der)))
		}
		if _, err := public.Leaf.Verify(x509.VerifyOptions{Roots: kept, Intermediates: sent}); err != nil {
			t.Error(err)
		}
	})
}
