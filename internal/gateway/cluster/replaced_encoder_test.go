package cluster

import (
	"slices"
	"testing"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/api/status"
)

func TestCutOffEncoderIsNoProblemOfAClassWithATeacher(t *testing.T) {
	cutOff := status.Encoder{Class: 1, IsCutOff: true, Problems: []string{"no core"}}
	connected := status.Encoder{Class: 1, Problems: []string{"no audio"}}
	for name, test := range map[string]struct {
		encoders   []status.Encoder
		hasTeacher bool
		expected   []string
	}{
		"no successor":      {[]status.Encoder{cutOff}, false, cutOff.Problems},
		"client successor":  {[]status.Encoder{cutOff}, true, nil},
		"encoder successor": {[]status.Encoder{cutOff, connected, cutOff}, true, connected.Problems},
	} {
		described := api.ClassStatus{Class: api.Class{ID: 1}, HasTeacher: test.hasTeacher}
		problems := findEncoderProblems(&described, []api.NodeStatus{{Report: &status.Report{Encoders: test.encoders}}})
		if !slices.Equal(problems, test.expected) {
			t.Errorf("%s: problems = %q, expected %q", name, problems, test.expected)
		}
	}
}
