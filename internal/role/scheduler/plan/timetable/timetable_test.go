package timetable

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/shape"
	"github.com/sliceproof/sliceproof/internal/storage/store"
)

var (
	now   = time.Unix(1_700_000_000, 0)
	soon  = now.Add(100 * time.Millisecond)
	sizes = shape.StackSizes{{Units: 4}, {Units: 8}, {Units: 16}, {Units: 32}}
)

func urgent(units int) Member  { return Member{Units: units, Ready: now, LeaveBy: now} }
func patient(units int) Member { return Member{Units: units, Ready: now, LeaveBy: now.Add(time.Hour)} }

func describe(stacks []Stack) string {
	var parts []string
	for _, s := range stacks {
		parts = append(parts, fmt.Sprint(s.Members, " in ", s.Size.Units))
	}
	return strings.Join(parts, ", ")
}

func TestWhatLeaves(t *testing.T) {
	for name, c := range map[string]struct {
		members []Member
		next    time.Time
		want    string
	}{
		"a lone member leaves at once, in the least size": {[]Member{patient(3)}, time.Time{}, "[0] in 4"},
		"it waits for one that is coming":                 {[]Member{patient(3)}, soon, ""},
		"but not for one that would come too late":        {[]Member{patient(3)}, now.Add(2 * MaxWait), "[0] in 4"},
		"nor for ever":                                     {[]Member{{Units: 3, Ready: now.Add(-MaxWait), LeaveBy: now.Add(time.Hour)}}, soon, "[0] in 4"},
		"a full stack leaves, and the rest wait":           {[]Member{patient(16), patient(12), patient(9), patient(3)}, soon, "[0 1 3] in 32"},
		"the patient go along":                             {[]Member{urgent(5), patient(4), patient(3)}, soon, "[0 1 2] in 16"},
		"all the urgent leave, whatever that pads":         {[]Member{urgent(5), urgent(4)}, soon, "[0 1] in 16"},
		"second tries leave at once, and hold up no other": {[]Member{{Units: 2, Again: true}, patient(2), {Units: 2, Again: true}}, soon, "[0 2] in 4"},
		"a suspect has no company":                         {[]Member{{Units: 2, Again: true, Alone: true}, {Units: 2, Again: true}}, soon, "[0] in 4, [1] in 4"},
	} {
		if got := describe(New(sizes).Pack(now, c.members, c.next, 32)); got != c.want {
			t.Errorf("%s: got %q, want %q", name, got, c.want)
		}
	}
}

func TestLateMembersShareAStackEachHeadway(t *testing.T) {
	table, late := New(sizes), []Member{urgent(2)}
	table.Left(now, Stack{}, MaxHeadway, 0)
	if table.Pack(now, late, soon, 32) != nil || table.Pack(now.Add(MaxHeadway), late, soon, 32) == nil {
		t.Error("it should wait for company for one headway")
	}
	if table.Pack(now, late, time.Time{}, 32) == nil {
		t.Error("it should not wait if none is coming")
	}
	if late[0].Crowded = true; table.Pack(now, late, soon, 32) == nil {
		t.Error("it should not wait for fewer requests than it has")
	}
}

func TestABusyClusterKeepsUrgentStacksSmall(t *testing.T) {
	table, headway := New(sizes), MaxHeadway/4
	table.Left(now.Add(-headway), Stack{}, headway, 0)
	if got := describe(table.Pack(now, []Member{urgent(5), patient(4), patient(3)}, soon, 32)); got != "[0 2] in 8" {
		t.Error("the patient should fill only spare units:", got)
	}
	full := table.Pack(now, []Member{patient(16), patient(16)}, soon, 32)
	if table.Left(now, full[0], headway, 0); table.Pack(now, []Member{urgent(5)}, soon, 32) == nil {
		t.Error("a stack of patient members should take no departure from urgent ones")
	}
}

func TestOnlyFullStacksLeaveWhileTheSealersAreBusy(t *testing.T) {
	table := New(sizes)
	table.Left(now, Stack{}, MaxHeadway, time.Minute)
	if got := describe(table.Pack(now, []Member{urgent(16), urgent(16), urgent(2)}, time.Time{}, 32)); got != "[0 1] in 32" {
		t.Error(got)
	}
	if table.Pack(soon, []Member{urgent(2)}, time.Time{}, 32) != nil || table.Pack(now.Add(time.Minute), []Member{urgent(2)}, time.Time{}, 32) == nil {
		t.Error("the rest should leave once the sealers are free")
	}
}

func TestEveryMemberLeavesOnceInAStackThatHoldsIt(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 1))
	for range 2000 {
		table, most, members := New(sizes), sizes[r.IntN(len(sizes))].Units, make([]Member, 1+r.IntN(12))
		for i := range members {
			members[i] = Member{Units: 1 + r.IntN(1+r.IntN(32)), Ready: now, LeaveBy: now.Add(time.Duration(i) * MaxHeadway), Again: r.IntN(8) == 0, Alone: r.IntN(8) == 0}
		}
		end := now.Add(MaxWait + 2*MaxHeadway)
		for at := now; len(members) > 0; at = at.Add(25 * time.Millisecond) {
			gone := map[int]bool{}
			for _, s := range table.Pack(at, members, at, most) {
				units := 0
				for _, i := range s.Members {
					if units += members[i].Units; gone[i] {
						t.Fatal("a member is in two stacks")
					}
					gone[i] = true
				}
				if table.Left(at, s, MaxHeadway>>r.IntN(3), 0); s.Size != sizes.For(units) || units > most && len(s.Members) > 1 {
					t.Fatalf("%d units are in a stack of %d, and the bound is %d", units, s.Size.Units, most)
				}
			}
			var rest []Member
			for i, m := range members {
				if !gone[i] {
					rest = append(rest, m)
				}
			}
			if members = rest; at.After(end) {
				t.Fatal("a member waits for company that never comes")
			}
		}
	}
}

func TestAStackOfTheLargestBatchesFitsInASegment(t *testing.T) {
	const rows, outputs = 4096, 16 << 10
	wide := urgent(4)
	wide.Bytes = (&shape.Model{RowBytes: outputs}).StoredBytes(rows)
	stack := New(sizes).Pack(now, slices.Repeat([]Member{wide}, 5), time.Time{}, 32)[0]
	f := store.Finish{Sections: slices.Repeat([][]byte{make([]byte, rows*outputs)}, len(stack.Members))}
	if _, err := f.Body(); err != nil {
		t.Error(err)
	}
}
