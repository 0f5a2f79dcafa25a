// Package status defines what nodes tell an operator about themselves, their classes and one person's
// connections. The types are part of the HTTP API.
package status

import (
	"slices"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/wire"
)

// Audience counts the people whom a node, or a whole class, serves.
type Audience struct {
	ViewerCount int `json:"viewer_count"`
	OnTimeCount int `json:"on_time_count"`
	// LayerCounts counts viewers without the teacher's video, then those of each layer from the lowest.
	LayerCounts [wire.LayerCount + 1]int `json:"layer_counts"`
}

// Add adds the counts of other to a.
func (a *Audience) Add(other Audience) {
	a.ViewerCount += other.ViewerCount
	a.OnTimeCount += other.OnTimeCount
	for index, count := range other.LayerCounts {
		a.LayerCounts[index] += count
	}
}

// Branch is one node's part of a class's tree. An age of -1 means never.
type Branch struct {
	Class class.ID `json:"class"`
	Audience
	StandbyCount int `json:"standby_count"`
	// SentBytes counts the IP packets to people since the node joined the class.
	SentBytes uint64 `json:"sent_bytes"`
	// Parents lists the other nodes that this one subscribes to, the source of its video first.
	Parents           []link.NodeID `json:"parents"`
	HasTeacher        bool          `json:"has_teacher"`
	HeartbeatAgeMs    int64         `json:"heartbeat_age_ms"`
	TeacherAudioAgeMs int64         `json:"teacher_audio_age_ms"`
}

// maxHeartbeatAgeMs is the age beyond which a branch has no path to a core.
const maxHeartbeatAgeMs = 1000

// IsOrphaned reports whether the node has no path to a core of the class.
func (b *Branch) IsOrphaned() bool {
	return b.HeartbeatAgeMs < 0 || b.HeartbeatAgeMs > maxHeartbeatAgeMs
}

// MergeBranches adds one worker's branches to those of the node's other workers.
func MergeBranches(branches, added []Branch) []Branch {
	for _, branch := range added {
		index := slices.IndexFunc(branches, func(other Branch) bool { return other.Class == branch.Class })
		if index < 0 {
			branches = append(branches, branch)
			continue
		}
		merged := &branches[index]
		merged.Add(branch.Audience)
		merged.SentBytes += branch.SentBytes
		merged.StandbyCount += branch.StandbyCount
		// Only the class's home worker has parents on other nodes.
		if len(branch.Parents) > 0 {
			merged.Parents, merged.HeartbeatAgeMs, merged.TeacherAudioAgeMs = branch.Parents, branch.HeartbeatAgeMs,
				branch.TeacherAudioAgeMs
		}
	}
	return branches
}

// Values of Connection.State.
const (
	StateActive    = "active"
	StateStandby   = "standby"
	StateDismissed = "dismissed"
	// StateWHEP is a connected WHEP session at a gateway, of which nothing is measured.
	StateWHEP = "whep"
)

// Connection is one connection of a person, as its node sees it.
type Connection struct {
	Node    string `json:"node"`
	Session uint64 `json:"session,string"`
	State   string `json:"state"`
	// IsOnStagePath is set for a connection to a core.
	IsOnStagePath bool `json:"is_on_stage_path"`
	// HasPlayoutReport is set if the client says on this connection whether it hears on time. A student does so on the one that it
	// plays from, and other people never do. Without it, IsOnTime is false.
	HasPlayoutReport bool `json:"has_playout_report"`
	IsOnTime         bool `json:"is_on_time"`
	IsTeacher        bool `json:"is_teacher"`
	// IsWaiting is set, with StateStandby, for a student who is in a full relay's waiting list.
	IsWaiting bool `json:"is_waiting"`
	// SilenceMs is the time since the client's last packet, and DelayMs its playout delay. All but
	// SilenceMs are measured only on an active connection.
	SilenceMs    int64 `json:"silence_ms"`
	DelayMs      int64 `json:"delay_ms"`
	RoundTripMs  int64 `json:"round_trip_ms"`
	LossPercent  int   `json:"loss_percent"`
	CapacityKbps int   `json:"capacity_kbps"`
	// Layer is the layer of the teacher's video that is sent, or -1.
	Layer int `json:"layer"`
}

// Replica is a floor node's view of one Raft group.
type Replica struct {
	Group  uint8       `json:"group"`
	Leader link.NodeID `json:"leader"`
	Term   uint64      `json:"term"`
	// IsServing is unset while State explains what the replica waits for.
	IsServing bool   `json:"is_serving"`
	State     string `json:"state"`
	// LaggingFollowers lists those that lack an entry a second after this leader has committed it.
	LaggingFollowers []link.NodeID `json:"lagging_followers,omitempty"`
	// DifferingClasses lists archived classes whose files differed from the leader's at their last comparison.
	DifferingClasses []class.ID `json:"differing_classes,omitempty"`
}

// Encoder is a teacher's WHIP session at a gateway.
type Encoder struct {
	Class    class.ID `json:"class"`
	HasVideo bool     `json:"has_video"`
	// IsCutOff is set while its gateway reaches no core, and so cannot learn of a successor.
	IsCutOff bool `json:"is_cut_off,omitempty"`
	// Problems says why its audio or video does not play.
	Problems []string `json:"problems"`
}

// Query is a gateway's request to one node.
type Query struct {
	// Drain makes a core or relay hand over its children and exit.
	Drain bool `json:"drain,omitempty"`
	// DrainedNode tells a gateway that this node stops on purpose.
	DrainedNode link.NodeID `json:"drained_node,omitempty"`
	// Class, if set, restricts the report to that class and adds the connections of User.
	Class class.ID     `json:"class,omitempty"`
	User  class.UserID `json:"user,omitempty"`
	// Tombstones, if set, is a request to the node's copy of the tombstones. Only gateways send it.
	Tombstones *TombstoneMessage `json:"tombstones,omitempty"`
}

// TombstoneMessage holds an encoded tombstone.Request or tombstone.Reply.
type TombstoneMessage struct {
	Body []byte `json:"body"`
	// Error, in a reply, says that the node's disk lacks some of the tombstones.
	Error string `json:"error,omitempty"`
}

// Report is a node's answer to a Query.
type Report struct {
	Version       string `json:"version"`
	IsReady       bool   `json:"is_ready"`
	IsDraining    bool   `json:"is_draining"`
	UptimeSeconds int64  `json:"uptime_seconds"`
	// CPUCores is the CPU time per second over the last seconds, and SentMbps the media sent in them.
	CPUCores float64 `json:"cpu_cores"`
	SentMbps float64 `json:"sent_mbps"`
	// HasFailedReload reports that the node runs with older files than the operator gave it.
	HasFailedReload bool `json:"has_failed_reload"`
	// CredentialProblems describes the node's invalid, missing or outdated credentials.
	CredentialProblems []string `json:"credential_problems,omitempty"`
	// ReachesNoCore is set by a relay without a class that can connect to no core's media address over TCP.
	ReachesNoCore bool `json:"reaches_no_core,omitempty"`
	// FullResource is "memory" or "disk" while a floor node has too little of it.
	FullResource string `json:"full_resource,omitempty"`
	// DamagedStores holds the paths of the stores that a floor node has set aside.
	DamagedStores []string `json:"damaged_stores,omitempty"`
	// Tombstones answers Query.Tombstones.
	Tombstones *TombstoneMessage `json:"tombstones,omitempty"`
	// QualityProblems describes what keeps a gateway from storing, labeling or removing quality records.
	QualityProblems []string `json:"quality_problems,omitempty"`
	// WebhookFailure describes the last attempt of the webhook that a gateway is repeating.
	WebhookFailure string `json:"webhook_failure,omitempty"`
	// Settings holds the values that the node uses of its cluster file, by name. TokenKeys is a digest of a gateway's token keys.
	// TicketKeys holds the IDs of the node's ticket keys, the sealing one first. They show whether a change has reached every node.
	Settings   map[string]string `json:"settings"`
	TicketKeys string            `json:"ticket_keys,omitempty"`
	TokenKeys  string            `json:"token_keys,omitempty"`
	// WebhookKeys and TLSCertificate are digests of a gateway's webhook.key and tls_certificate.
	WebhookKeys    string `json:"webhook_keys,omitempty"`
	TLSCertificate string `json:"tls_certificate,omitempty"`
	// ProofKey is a digest of the key of link.Proof, if the node has it.
	ProofKey string `json:"proof_key,omitempty"`
	// ExpiryUnixSeconds is retention_days before the node's clock, or 0 if the node keeps every class.
	ExpiryUnixSeconds uint32 `json:"expiry_unix_seconds,omitempty"`

	// DrainedNodes holds the nodes that a gateway knows to have been stopped on purpose.
	DrainedNodes []link.NodeID `json:"drained_nodes,omitempty"`

	// IsTURNFull is set while a gateway has as many TURN allocations as it accepts.
	IsTURNFull bool `json:"is_turn_full,omitempty"`
	// WHEPRefusal says why a gateway takes no more WHEP viewers.
	WHEPRefusal string `json:"whep_refusal,omitempty"`
	// WHEPProblems describes the players of a gateway that cannot play their class's video.
	WHEPProblems []string  `json:"whep_problems,omitempty"`
	Encoders     []Encoder `json:"encoders,omitempty"`

	Recorder *Recorder `json:"recorder,omitempty"`

	Branches    []Branch     `json:"branches,omitempty"`
	Replicas    []Replica    `json:"replicas,omitempty"`
	Connections []Connection `json:"connections,omitempty"`
	// Exclusion is "banned" or "removed" if the node refuses Query.User.
	Exclusion string `json:"exclusion,omitempty"`
}
