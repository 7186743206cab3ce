package proof

import (
	"fmt"
	"os"
	"strconv"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/importer"
	"github.com/sliceproof/sliceproof/internal/importer/onnx"
	"github.com/sliceproof/sliceproof/internal/proof/lower"
	"github.com/sliceproof/sliceproof/internal/proof/slice"
)

func TestZZ(t *testing.T) {
	t0 := time.Now()
	m := must(importer.Import(must(onnx.Load(*modelFile))))
	fmt.Println("import", time.Since(t0), len(m.Ops), "ops", m.Layers(), "layers")
	n, _ := strconv.Atoi(os.Getenv("N"))
	p := must(newPlans(m, lower.NewCompiler(m), []int{n}, []int{1}))[0]
	c := class{p, p.Classes[0]}
	for node := range c.Tree {
		k := c.Tree[node].Kind
		if k == Join || k == Root {
			c.shapeCircuit(node)
		}
		cost := c.taskCost(node)
		fmt.Printf("%d %v %.2fs %dMB h=%d g=%d", node, k, cost.CoreSeconds, cost.Memory>>20, c.Keys[node].Hashes, c.Keys[node].Gates)
		if k == Slice {
			s := c.Slices[node]
			fr := 0
			for _, l := range s.Lists(1) {
				fr += l.Len
			}
			kinds := map[slice.Kind][2]int{}
			for _, x := range s.Tensors {
				kinds[x.Kind] = [2]int{kinds[x.Kind][0] + 1, kinds[x.Kind][1] + x.Shape.Len()>>10}
			}
			tb := 0
			for _, mem := range s.Members {
				tb += s.Tensors[mem.Table[0]].Shape.Len()
			}
			fmt.Printf(" entries=%dk elements=%dk products=%dk fractions=%dk lists=%d members=%d (%dk rows) %v links=%d", s.TableEntries()>>10, s.Elements()>>10, s.Products(1)>>10, fr>>10, len(s.Lists(1)), len(s.Members), tb>>10, kinds, len(c.layouts(node)))
		}
		fmt.Println()
	}
}
