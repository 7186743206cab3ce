package grant

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"net/url"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/sliceproof/sliceproof/internal/api"
	"github.com/sliceproof/sliceproof/receipt"
)

// Every gateway holds every token that there has been, so each is kept small.
const maxModels, maxClaim = 1024, 512

// Check refuses a token whose fields don't go together. Its error begins with a field's name.
func Check(t api.Token) error {
	switch {
	case receipt.CheckID(t.Name) != nil:
		return errors.New("name: must be " + receipt.IDRule)
	case !slices.Contains([]api.Role{api.Tenant, api.Owner, api.Auditor, api.Admin}, t.Role):
		return errors.New("role: must be tenant, owner, auditor or admin")
	case (t.Role == api.Tenant) != (t.Tenant != ""):
		return errors.New("tenant: the role tenant needs one, and no other role takes it")
	case t.Role == api.Tenant && receipt.CheckID(t.Tenant) != nil:
		return errors.New("tenant: must be " + receipt.IDRule)
	case (t.Role == api.Owner) != (len(t.Models) > 0):
		return errors.New("models: the role owner needs some, and no other role takes them")
	case t.Expires.Year() > 9000:
		return errors.New("expires: is too far off")
	}
	return cmp.Or(checkModels(t.Models), checkClaims(t))
}

func checkModels(names []string) error {
	if len(names) > maxModels || slices.ContainsFunc(names, func(name string) bool { return receipt.CheckID(name) != nil }) {
		return fmt.Errorf("models: must be at most %d names, each of %s", maxModels, receipt.IDRule)
	}
	return nil
}

func checkClaims(t api.Token) error {
	if t.Issuer+t.Subject+t.Audience == "" {
		return nil
	}
	for _, claim := range [][2]string{{"issuer", t.Issuer}, {"subject", t.Subject}, {"audience", t.Audience}} {
		if name, text := claim[0], claim[1]; text == "" {
			return fmt.Errorf("%s: is missing; an issuer, a subject and an audience go together", name)
		} else if len(text) > maxClaim || !utf8.ValidString(text) || strings.ContainsFunc(text, unicode.IsControl) {
			return fmt.Errorf("%s: must be a line of text of at most %d bytes", name, maxClaim)
		}
	}
	if !IsSecureURL(t.Issuer) || strings.ContainsAny(t.Issuer, "?#") {
		return errors.New("issuer: must be an https URL with no user, query or fragment; http is for loopback alone")
	}
	return nil
}

// IsSecureURL reports whether keys that are fetched from an address can be trusted to come from there.
func IsSecureURL(address string) bool {
	u, err := url.Parse(address)
	if err != nil || u.Hostname() == "" || u.User != nil {
		return false
	}
	ip, _ := netip.ParseAddr(u.Hostname())
	return u.Scheme == "https" || u.Scheme == "http" && (ip.IsLoopback() || u.Hostname() == "localhost")
}

// CheckLimits is Check for a change of a tenant's limits.
func CheckLimits(c api.LimitsChange) error {
	if c.Rate != nil && *c.Rate < 0 || c.LiveRate != nil && *c.LiveRate < 0 {
		return errors.New("rate: neither it nor the live rate can be negative")
	}
	return checkModels(*cmp.Or(c.Models, new([]string)))
}
