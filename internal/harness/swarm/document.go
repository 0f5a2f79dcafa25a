package swarm

import (
	"fmt"
	"strings"

	"github.com/goccy/go-yaml"

	"zuhra.academy/classroom/internal/harness/scenario"
)

// maxFlowWidth is the longest value that a file has on one line.
const maxFlowWidth = 150

// object is a YAML mapping. Its values are objects, lists, or scalars of the types that the scenario's fields have.
// Drawing and shrinking work on a file's keys, not on a scenario.Scenario, so that the file is exactly what ran.
type object = yaml.MapSlice

type list = []any

// newObject takes keys and values in turn.
func newObject(keysAndValues ...any) object { return addKeys(nil, keysAndValues...) }

func addKeys(o object, keysAndValues ...any) object {
	for index := 0; index < len(keysAndValues); index += 2 {
		o = append(o, yaml.MapItem{Key: keysAndValues[index], Value: keysAndValues[index+1]})
	}
	return o
}

func formatFlow(value any) string {
	text, err := yaml.MarshalWithOptions(value, yaml.Flow(true))
	if err != nil {
		panic(fmt.Sprintf("swarm: a value of type %T is no YAML: %v", value, err))
	}
	return strings.TrimSpace(string(text))
}

// formatObject returns one line for each key, or several if its value is wider than maxFlowWidth.
func formatObject(o object) (lines []string) {
	for _, item := range o {
		if flow := formatFlow(item.Value); len(flow) <= maxFlowWidth && item.Key != "faults" {
			lines = append(lines, fmt.Sprintf("%s: %s", item.Key, flow))
			continue
		}
		lines = append(lines, fmt.Sprintf("%s:", item.Key))
		if nested, isObject := item.Value.(object); isObject {
			lines = append(lines, indentLines(formatObject(nested), "  ", "  ")...)
		}
		elements, _ := item.Value.(list)
		for _, element := range elements {
			elementLines := []string{formatFlow(element)}
			if nested, isObject := element.(object); isObject && item.Key == "classes" {
				elementLines = formatObject(nested)
			}
			lines = append(lines, indentLines(elementLines, "  - ", "    ")...)
		}
	}
	return lines
}

func indentLines(lines []string, firstPrefix, prefix string) []string {
	for index := range lines {
		lines[index], firstPrefix = firstPrefix+lines[index], prefix
	}
	return lines
}

// Case is a scenario of the swarm.
type Case struct{ root object }

// FormatFile returns the content of the case's scenario file.
func (c Case) FormatFile() string {
	return strings.Join(formatObject(c.root), "\n") + "\n" + checksSection
}

// parseScenario also rejects a scenario in which a correct system need not converge.
func (c Case) parseScenario() (*scenario.Scenario, error) {
	s, err := scenario.Parse([]byte(c.FormatFile()))
	if err != nil {
		return nil, err
	}
	return s, validateRecoverable(s)
}
