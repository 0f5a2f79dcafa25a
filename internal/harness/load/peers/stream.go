package peers

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"github.com/goccy/go-yaml"

	"zuhra.academy/classroom/internal/harness/check"
	"zuhra.academy/classroom/internal/harness/load"
	"zuhra.academy/classroom/internal/harness/scenario"
)

// streamJoinCount viewers of the stream join at once. standardJoinCount would measure the round trips.
const streamJoinCount = 400

// streamSubject is this product with its own protocol.
type streamSubject struct{ options load.Options }

func newStreamSubject(options load.Options) *streamSubject {
	options.Progress = io.Discard
	return &streamSubject{options}
}

func (s *streamSubject) runTrial(ctx context.Context, viewerCount int) (*load.Report, error) {
	options := s.options
	options.ViewerCount = viewerCount
	report, err := load.Run(ctx, options)
	if err == nil {
		evaluateDelivery(report)
	}
	return report, err
}

// evaluateDelivery evaluates the stream like the other servers, after the joins: by the window that follows the
// scenario's fault.
func evaluateDelivery(report *load.Report) {
	for _, metric := range []string{"teacher_audio_on_time", "teacher_video_on_time"} {
		delivery := newDeliveryCheck(metric)
		for _, row := range report.Reported {
			if row.Metric == metric && row.Window != "" && row.SampleCount > delivery.SampleCount {
				delivery.Value, delivery.SampleCount = row.ValueWithoutExcuses, row.SampleCount
			}
		}
		delivery = check.NewBoundCheck(delivery)
		report.Checks, report.Passed = append(report.Checks, delivery), report.Passed && delivery.Passed
	}
}

func (s *streamSubject) runBurst(ctx context.Context) (burst burstResult, err error) {
	options := s.options
	// Generators read the scenario from its file, so the burst needs a file of its own.
	options.ScenarioPath, err = writeBurstScenario(options.ScenarioPath)
	if err != nil {
		return burst, err
	}
	defer os.Remove(options.ScenarioPath)
	options.Scenario, err = scenario.Load(options.ScenarioPath)
	if err != nil {
		return burst, err
	}
	options.ViewerCount, options.FullClients = streamJoinCount, true
	report, err := load.Run(ctx, options)
	if err != nil {
		return burst, err
	}
	burst = burstResult{viewerCount: streamJoinCount, peakMemoryBytes: sumPeakMemory(report)}
	for _, row := range slices.Concat(report.Checks, report.Reported) {
		if row.Metric == "join_p99" && row.Class == "" && row.Value > 0 {
			burst.joinsPerSecond = streamJoinCount / (row.Value/1000 + report.Processes.Joins.MaxSeconds)
		}
	}
	return burst, nil
}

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
