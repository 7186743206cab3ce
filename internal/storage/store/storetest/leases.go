package storetest

import (
	"context"
	"fmt"
	"reflect"
	"strings"
	"testing"

	"github.com/sliceproof/sliceproof/internal/storage/store"
)

// aRenewalReadsNoTokenAgain matters because every node renews its lease three times a second, and the tokens only grow.
func aRenewalReadsNoTokenAgain(ctx context.Context, t *testing.T, connect Connect) {
	operator, gateway, many := connect(), connect(), store.Tokens{Issued: map[string]string{}}
	for i := range 1000 {
		many.Issued[fmt.Sprint(i)] = strings.Repeat("x", 100)
	}
	must(operator.Tokens(ctx, many))
	for _, token := range []string{"1", "2"} {
		check(operator.Revoke(ctx, map[string]bool{token: true}))
		seen := map[any]bool{}
		const renewals = 50
		for range renewals {
			lease := must(gateway.Confirm(ctx, store.Mark{}))
			if seen[reflect.ValueOf(lease.Tokens.Issued).UnsafePointer()] = true; !lease.Tokens.Revoked[token] || len(lease.Tokens.Issued) != len(many.Issued) {
				t.Fatalf("after %s was revoked, a lease has %d tokens, and revokes %v", token, len(lease.Tokens.Issued), lease.Tokens.Revoked)
			}
		}
		if len(seen) == renewals {
			t.Error("each renewal made its own copy of the tokens")
		}
	}
}
