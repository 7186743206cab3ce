package quota

import (
	"fmt"
	"math/rand/v2"
	"testing"
)

func fill(c *Charge, p Priority) (n int) {
	for c.Grow(1, p) {
		n++
	}
	return n
}

func TestAGreedyTenantLeavesTheOthersTheirReserve(t *testing.T) {
	b := NewBudget(640, 4)
	alice, bob := b.Charge("alice"), b.Charge("bob")
	if first, second := fill(&alice, Brief), fill(&bob, Brief); first != 400 || second != 80 {
		t.Fatalf("the first got %d and the second %d", first, second)
	}
	alice.Resize(40, Brief)
	if left := fill(&bob, Brief); left != 320 {
		t.Errorf("%d were left to borrow", left)
	}
}

func TestEachPriorityLeavesRoomForTheNext(t *testing.T) {
	b := NewBudget(640, 4)
	for _, tenant := range []string{"alice", "bob"} { // Bob comes when the common half is gone
		c := b.Charge(tenant)
		for _, p := range []Priority{Lasting, Submission, Brief} {
			if fill(&c, p) == 0 {
				t.Errorf("%s has no room at priority %d", tenant, p)
			}
		}
	}
}

func TestNewReservesTakeNothingThatIsHeld(t *testing.T) {
	b := NewBudget(640, 2)
	alice, bob := b.Charge("alice"), b.Charge("bob")
	fill(&alice, Brief)
	b.Divide(8)
	if alice.Grow(1, Brief) || fill(&bob, Brief) != 40 {
		t.Error("the new reserves are not in force")
	}
	alice.Release()
	if used := b.Used(); used != 40 {
		t.Errorf("%d are in use", used)
	}
}

func TestTheChargesNeverExceedTheBudget(t *testing.T) {
	const bytes, tenants = 6400, 5
	b, rng := NewBudget(bytes, tenants), rand.New(rand.NewPCG(1, 1))
	charges := make([]Charge, 50)
	for i := range charges {
		charges[i] = b.Charge(fmt.Sprint(i % tenants))
	}
	for range 100_000 {
		charges[rng.IntN(len(charges))].Resize(rng.IntN(600), []Priority{Lasting, Submission, Brief}[rng.IntN(3)])
		sum := 0
		for _, c := range charges {
			sum += c.bytes
		}
		if sum != b.Used() || sum > bytes {
			t.Fatalf("the charges come to %d, and the budget counts %d of %d", sum, b.Used(), bytes)
		}
	}
}

func TestATenantHasAReserveHoweverSmallTheBudget(t *testing.T) {
	b := NewBudget(100, 1000)
	hers, his := b.Charge("alice"), b.Charge("bob")
	for hers.Grow(1, Brief) {
	}
	if !his.Grow(1, Brief) {
		t.Error("she has shut him out")
	}
}
