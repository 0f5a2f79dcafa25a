package replica

import (
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
)

var largeModels = flag.Bool("large-models", false, "also search the models that take minutes")

// modelStep names a transition. It is formatted only for a counterexample.
type modelStep struct {
	action        string
	first, second int
}

// searchStates visits every reachable state, breadth first. It returns their number, and a shortest trace
// to a state that violates the property, or "".
func searchStates[S comparable](initial S, expand func(S, func(modelStep, S)), isViolation func(*S) bool) (stateCount int, trace string) {
	type visit struct {
		state  S
		parent int
		step   modelStep
	}
	seen, queue := map[S]bool{initial: true}, []visit{{state: initial}}
	for index := 0; index < len(queue); index++ {
		if isViolation(&queue[index].state) {
			var steps []string
			for ; index > 0; index = queue[index].parent {
				step := queue[index].step
				steps = append(steps, fmt.Sprintf("%s(%d,%d)", step.action, step.first, step.second))
			}
			slices.Reverse(steps)
			return len(queue), strings.Join(steps, " ")
		}
		expand(queue[index].state, func(step modelStep, next S) {
			if !seen[next] {
				seen[next], queue = true, append(queue, visit{state: next, parent: index, step: step})
			}
		})
	}
	return len(queue), ""
}

func requireSearchResult(t *testing.T, stateCount int, trace string, expectsCounterexample bool) {
	t.Helper()
	if t.Logf("%d states; counterexample: %q", stateCount, trace); (trace != "") != expectsCounterexample {
		t.Errorf("expected a counterexample: %t", expectsCounterexample)
	}
}
