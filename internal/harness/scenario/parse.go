package scenario

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/goccy/go-yaml"
	"github.com/goccy/go-yaml/lexer"
	"github.com/goccy/go-yaml/parser"
	"github.com/goccy/go-yaml/token"

	"zuhra.academy/classroom/internal/config"
)

// maxFileSize is far above any real scenario, and bounds the parser's work.
const maxFileSize = 256 << 10

var decodeOptions = []yaml.DecodeOption{
	yaml.Strict(), ignoreCase[Action](), ignoreCase[DiskDamage](), ignoreCase[Direction](), ignoreCase[Cut](), ignoreCase[NodeRole](),
	ignoreCase[Tier](), ignoreCase[ClientKind](), ignoreCase[Standbys](), ignoreCase[Selection](), ignoreCase[TriggerRequest](),
	ignoreCase[TriggerPhase](), ignoreCase[ClientRole](), ignoreCase[ClientAction](),
}

// ignoreCase decodes a keyword in any letter case.
func ignoreCase[T ~string]() yaml.DecodeOption {
	return yaml.CustomUnmarshaler(func(keyword *T, source []byte) error {
		var text string
		err := yaml.Unmarshal(source, &text)
		*keyword = T(strings.ToLower(text))
		return err
	})
}

// Load reads and validates the scenario file at path. Its name defaults to the file's base name.
func Load(path string) (*Scenario, error) {
	source, err := os.ReadFile(filepath.Clean(path))
	if err != nil {
		return nil, fmt.Errorf("read scenario: %w", err)
	}
	s, err := Parse(source)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if s.Name == "" {
		s.Name = strings.TrimSuffix(filepath.Base(path), filepath.Ext(path))
	}
	return s, nil
}

// Parse decodes and validates a scenario. Omitted values are those of the reference workload.
func Parse(source []byte) (*Scenario, error) {
	if len(source) > maxFileSize {
		return nil, fmt.Errorf("the file has %d bytes, and the limit is %d", len(source), maxFileSize)
	}
	root, err := config.ParseYAML(source, "at least one class")
	if err != nil {
		return nil, err
	}
	s := getDefaultScenario()
	if err := yaml.NodeToValue(root, &s, decodeOptions...); err != nil {
		return nil, addPosition(lexer.Tokenize(string(source)), err)
	}
	if s.Links == nil {
		s.Links = map[string]float64{"clean": 6, "fair": 1, "poor": 1, "bad": 1}
	}
	for index := range s.Classes {
		c := &s.Classes[index]
		if c.Name == "" {
			c.Name = fmt.Sprintf("class-%d", index+1)
		}
		if c.Region == "" && len(s.Cluster.Regions) > 0 {
			c.Region = s.Cluster.Regions[index%len(s.Cluster.Regions)]
		}
	}
	v := validator{}
	v.validateScenario(&s)
	errs := make([]error, len(v.violations))
	for index, violation := range v.violations {
		errs[index] = fmt.Errorf("%s%s: %s", formatLinePrefix(source, violation.path), violation.path, violation.message)
	}
	if err := errors.Join(errs...); err != nil {
		return nil, err
	}
	return &s, nil
}

// addPosition locates the errors of time.ParseDuration, which the decoder returns without a position.
func addPosition(tokens token.Tokens, err error) error {
	if _, hasPosition := errors.AsType[yaml.Error](err); hasPosition {
		return err
	}
	for _, candidate := range tokens {
		if strings.HasSuffix(err.Error(), strconv.Quote(candidate.Value)) {
			return &yaml.SyntaxError{Message: err.Error(), Token: candidate}
		}
	}
	return err
}

// formatLinePrefix names the line of path in source or, for a default value, that of its nearest ancestor.
func formatLinePrefix(source []byte, path string) string {
	file, err := parser.ParseBytes(source, 0)
	if err != nil {
		return ""
	}
	for ; path != ""; path = path[:max(0, strings.LastIndexAny(path, ".["))] {
		query, err := yaml.PathString("$." + path)
		if err != nil {
			continue
		}
		if node, err := query.FilterFile(file); err == nil && node != nil && node.GetToken() != nil {
			return fmt.Sprintf("line %d: ", node.GetToken().Position.Line)
		}
	}
	return ""
}
