package whir

// Only returns a prover for some of the matrices and their claims, which can then have an opening of their own.
func (p *Prover) Only(which func(matrix int) bool) *Prover {
	part, numbers := NewProver(p.t, p.memory), make([]int, len(p.matrices))
	for i, m := range p.matrices {
		if numbers[i] = len(part.matrices); which(i) {
			part.matrices = append(part.matrices, m)
		}
	}
	for _, c := range p.claims {
		if which(c.Matrix) {
			c.Matrix = numbers[c.Matrix]
			part.claims = append(part.claims, c)
		}
	}
	return part
}

// Only returns a verifier for some of the matrices and their claims (protocol.md, section 6). The caller must open the others too.
func (v *Verifier) Only(which func(matrix int) bool) *Verifier {
	part, numbers := &Verifier{t: v.t}, make([]int, len(v.commitments))
	for i, m := range v.commitments {
		if numbers[i] = len(part.commitments); which(i) {
			part.commitments = append(part.commitments, m)
		}
	}
	for _, c := range v.claims {
		if which(c.matrix) {
			c.matrix = numbers[c.matrix]
			part.claims = append(part.claims, c)
		}
	}
	return part
}
