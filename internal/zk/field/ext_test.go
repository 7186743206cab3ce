package field

import "testing"

func TestExtIdentities(t *testing.T) {
	a := Ext{New(5), New(P - 1), New(77), FromInt(-123456789)}
	if a.Mul(a.Inv()) != ExtOne || a.Frobenius() != a.Exp(P) {
		t.Fatal("wrong inverse or Frobenius")
	}
}
