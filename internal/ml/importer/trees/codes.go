package trees

import (
	"slices"

	"github.com/sliceproof/sliceproof/internal/ml/importer/onnx"
)

// FirstCode finds a value of some input that trees test for equality as it is given. That is how the exporters of XGBoost and LightGBM
// write a split of a categorical column, whose numbers are then the categories' codes. The card shows nothing of it, since splits are secret.
func FirstCode(g *onnx.Graph) (input string, index int, found bool) {
	inputOf := map[string]string{} // for each tensor that has an input's own values
	for _, value := range g.Inputs {
		inputOf[value.Name] = value.Name
	}
	for _, n := range g.Nodes {
		if len(n.In) == 0 || len(n.Out) == 0 || inputOf[n.In[0]] == "" {
			continue
		}
		switch n.Op {
		case "Identity", "Cast":
			inputOf[n.Out[0]] = inputOf[n.In[0]]
		case "TreeEnsembleClassifier", "TreeEnsembleRegressor":
			isEquality := func(mode string) bool { return mode == "BRANCH_EQ" || mode == "BRANCH_NEQ" }
			node, columns := slices.IndexFunc(onnx.Attribute[[]string](n, "nodes_modes", nil), isEquality), ints(n, "nodes_featureids")
			if 0 <= node && node < len(columns) {
				return inputOf[n.In[0]], columns[node], true
			}
		}
	}
	return "", 0, false
}
