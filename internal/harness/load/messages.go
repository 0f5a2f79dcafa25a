package load

import (
	"net/netip"
	"time"

	"zuhra.academy/classroom/internal/harness/actor"
)

// A coordinator and a generator exchange JSON objects over the generator's standard input and output.
// The generator gets its Clients, sends Ready, and gets Start. During the run it sends Progress and Triggers,
// and gets Faults and Cuts. Then it sends its Records, gets MergedRecords, which say what its viewers should have
// played, and sends its Outcome.

type coordinatorMessage struct {
	Clients []assignedClient `json:"clients,omitempty"`
	// ClockError accompanies Start. It is added to every delay.
	ClockError time.Duration `json:"clock_error,omitempty"`
	// Start is the wall-clock time at which the scenario starts.
	Start time.Time    `json:"start,omitzero"`
	Fault *actor.Fault `json:"fault,omitempty"`
	Cut   *clientCut   `json:"cut,omitempty"`
	// MergedRecords includes the Records of all generators, for the classes of this one.
	MergedRecords classRecords `json:"merged_records,omitzero"`
}

// clientCut sets the shares of packets that are lost between the clients and the node at Address.
type clientCut struct {
	Address     netip.AddrPort `json:"address"`
	ToClients   float64        `json:"to_clients"`
	FromClients float64        `json:"from_clients"`
}

// trigger reports that the trigger of the fault with FaultIndex in Plan.Faults has occurred.
type trigger struct {
	FaultIndex int           `json:"fault_index"`
	At         time.Duration `json:"at"`
}

type generatorMessage struct {
	Trigger  *trigger           `json:"trigger,omitempty"`
	Ready    bool               `json:"ready,omitempty"`
	Progress *generatorProgress `json:"progress,omitempty"`
	Records  classRecords       `json:"records,omitempty"`
	Outcome  *generatorOutcome  `json:"outcome,omitempty"`
}

type generatorProgress struct {
	JoinedCount   int    `json:"joined_count"`
	ReceivedBytes uint64 `json:"received_bytes"`
	// Attachments is set only if a fault's target depends on it.
	Attachments []actor.Attachment `json:"attachments,omitempty"`
}

type generatorOutcome struct {
	Result *actor.Result `json:"result"`
	Health Health        `json:"health"`
	Joins  JoinStats     `json:"joins"`
	Usage  Usage         `json:"usage"`
}
