package scenario

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/goccy/go-yaml"
	"github.com/goccy/go-yaml/ast"
)

// DurationRange is a uniform distribution, written "2s..5s", or a constant, written "2s".
type DurationRange struct{ Min, Max time.Duration }

// Draw returns a value from Min to Max.
func (r DurationRange) Draw(random *rand.Rand) time.Duration {
	return r.Min + time.Duration(random.Int64N(int64(r.Max-r.Min)+1))
}

// UnmarshalYAML decodes either spelling.
func (r *DurationRange) UnmarshalYAML(node ast.Node) error {
	text := node.GetToken().Value
	minText, maxText, isRange := strings.Cut(text, "..")
	if !isRange {
		maxText = minText
	}
	minimum, minErr := time.ParseDuration(strings.TrimSpace(minText))
	maximum, maxErr := time.ParseDuration(strings.TrimSpace(maxText))
	if minErr != nil || maxErr != nil || minimum < 0 || maximum < minimum || maximum > maxDuration {
		return &yaml.SyntaxError{
			Message: fmt.Sprintf("%q is neither a duration such as 2s nor an ascending range such as 2s..5s", text),
			Token:   node.GetToken(),
		}
	}
	*r = DurationRange{minimum, maximum}
	return nil
}
