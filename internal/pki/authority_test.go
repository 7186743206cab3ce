package pki

import (
	"crypto/x509"
	"testing"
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
