package peers

import (
	"errors"
	"fmt"
	"os"

	"github.com/goccy/go-yaml"
)

// writeBurstScenario copies the scenario at path to a temporary file, with all joins at one instant.
func writeBurstScenario(path string) (string, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return "", err
	}
	var content struct {
		Classes []map[string]any `yaml:"classes"`
	}
	var document map[string]any
	if err := errors.Join(yaml.Unmarshal(text, &content), yaml.Unmarshal(text, &document)); err != nil {
		return "", fmt.Errorf("%s: %w", path, err)
	}
	for _, class := range content.Classes {
		class["joins"] = []any{map[string]any{"at": "2s", "over": "0s", "share": 1}}
	}
	document["classes"], document["duration"] = content.Classes, "8s"
	delete(document, "faults")
	file, err := os.CreateTemp("", "burst-*.yaml")
	if err != nil {
		return "", err
	}
	return file.Name(), errors.Join(yaml.NewEncoder(file).Encode(document), file.Close())
}
