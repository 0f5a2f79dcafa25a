package load

import (
	"encoding/json"
	"time"

	"zuhra.academy/classroom/internal/actor"
)

// A coordinator and a generator exchange JSON objects over the generator's standard input and output.
// The generator sends Ready, and gets Start. During the run it sends Progress and gets Faults. Then
// it sends its Records, gets OtherRecords, which say what its viewers should have played, and sends
// its Outcome.

type coordinatorMessage struct {
	// Start is the wall-clock time at which the scenario starts.
	Start time.Time    `json:"start,omitzero"`
	Fault *FaultRecord `json:"fault,omitempty"`
	// OtherRecords holds the Records of every other generator.
	OtherRecords []json.RawMessage `json:"other_records,omitzero"`
}

type generatorMessage struct {
	Ready    bool               `json:"ready,omitempty"`
	Progress *generatorProgress `json:"progress,omitempty"`
	// Records is the encoding of a []*check.ClassRecord.
	Records json.RawMessage   `json:"records,omitempty"`
	Outcome *generatorOutcome `json:"outcome,omitempty"`
}

type generatorProgress struct {
	JoinedCount   int    `json:"joined_count"`
	ReceivedBytes uint64 `json:"received_bytes"`
}

type generatorOutcome struct {
	Result *actor.Result `json:"result"`
	Health Health        `json:"health"`
	Joins  JoinStats     `json:"joins"`
	Usage  Usage         `json:"usage"`
}
