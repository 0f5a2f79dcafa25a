// Package config reads, validates and creates the cluster file and the secrets beside it.
package config

import (
	"cmp"
	"fmt"
	"net/netip"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/placement"
)

// FileName is the name under which Initialize writes the cluster file.
const FileName = "cluster.yaml"

// Role is the job of a node.
type Role string

// Roles.
const (
	RoleGateway  Role = "gateway"
	RoleFloor    Role = "floor"
	RoleCore     Role = "core"
	RoleRelay    Role = "relay"
	RoleRecorder Role = "recorder"
)

// Cluster is the content of a cluster file. Nodes may hold different copies of it, as long as the
// copies differ only in addresses and directories.
type Cluster struct {
	// SecretsDirectory holds keys and certificates, and DataDirectory a subdirectory per floor node and recorder. In
	// the file they may be relative to the file's own directory; Load resolves them.
	SecretsDirectory string `yaml:"secrets_directory" roles:"" restart:""`
	DataDirectory    string `yaml:"data_directory" roles:""`
	// TranslationDirectory, if set, holds the page's translations on each gateway's machine. A gateway reads it only at its start.
	TranslationDirectory string `yaml:"translation_directory,omitempty" roles:"" restart:"gateway"`
	// Tokens names a sign-in service whose tokens gateways accept, besides the cluster's own.
	Tokens auth.Provider `yaml:"tokens,omitzero" restart:""`
	// RetentionDays, if set, is the time after its end at which a class's slides, board, attendance and recording are deleted.
	RetentionDays int `yaml:"retention_days,omitempty" roles:"gateway floor" restart:""`
	// QualityRetentionDays, if set, is the time for which gateways keep the quality records.
	QualityRetentionDays uint16 `yaml:"quality_retention_days,omitempty" restart:""`
	// AddressDatabases has the absolute paths of MaxMind DB files on each gateway's machine, which name carriers and cities.
	AddressDatabases []string `yaml:"address_databases,omitempty,flow" restart:""`
	// MemberTimeoutSeconds, if set, is the silence after which an enrolled node is removed.
	MemberTimeoutSeconds uint32 `yaml:"member_timeout_seconds,omitempty" restart:""`
	// ViewersPerWorker, if set, is the load for which the capacity plans each relay worker.
	ViewersPerWorker uint32 `yaml:"viewers_per_worker,omitempty" restart:""`
	// AssetBaseURL, if set, is a cache in front of the gateways, from which browsers load the page's assets.
	AssetBaseURL string `yaml:"asset_base_url,omitempty" restart:""`
	// AllowedOrigins are the only other sites that may embed the page. They also exchange messages with it.
	AllowedOrigins []string `yaml:"allowed_origins,omitempty,flow" restart:""`
	Branding       Branding `yaml:"branding,omitzero" restart:""`
	// HasTURN makes each gateway with a PublicURL relay the media of browsers that reach no node directly.
	HasTURN bool `yaml:"turn,omitempty" restart:""`
	// WebhookURL, if set, receives the events of all classes.
	WebhookURL string `yaml:"webhook_url,omitempty" restart:""`
	// RecordingBucket, if set, holds the recordings in place of the recorders' data directories. A recorder reads it only at its start.
	RecordingBucket Bucket `yaml:"recording_bucket,omitzero" roles:"recorder" restart:"recorder"`
	Floor           Floor  `yaml:"floor" roles:"gateway floor core relay recorder"`
	// LastNodeID is the ID of the last node that AddNodes has written to the file, or 0. It outlasts that node's entry, and so
	// distinguishes a deletion from a copy that precedes the addition.
	LastNodeID link.NodeID `yaml:"last_node_id,omitempty" restart:""`
	Nodes      []Node      `yaml:"nodes" roles:"" restart:""`
}

// Floor lists the replicas of each Raft group.
type Floor struct {
	Directory []link.NodeID   `yaml:"directory,flow"`
	Shards    [][]link.NodeID `yaml:"shards,flow"`
}

// Node is one server process. Each listen address is optional and defaults to the address that
// others use.
type Node struct {
	ID      link.NodeID `yaml:"id"`
	Name    string      `yaml:"name"`
	Role    Role        `yaml:"role"`
	Region  string      `yaml:"region"`
	Machine string      `yaml:"machine"`
	// Fingerprint identifies the node's certificate to clients.
	Fingerprint auth.Fingerprint `yaml:"fingerprint"`
	// KeyDigest identifies the public key of an enrolled node, and is zero for any other.
	KeyDigest [32]byte `yaml:"-"`
	// HasPredecessor is set for a floor node whose ID another machine has had, which may still run.
	HasPredecessor bool `yaml:"has_predecessor,omitempty"`
	// Generation grows with each replacement of a floor node. Its peers refuse a lower one than they have seen.
	Generation uint64 `yaml:"generation,omitempty"`

	// ControlAddress is the TCP address of the mesh.
	ControlAddress       netip.AddrPort `yaml:"control_address"`
	ControlListenAddress netip.AddrPort `yaml:"control_listen_address"`
	// MediaAddress is the UDP address at which nodes reach a core or relay. Clients use
	// PublicMediaAddress if it is set.
	MediaAddress       netip.AddrPort `yaml:"media_address"`
	MediaListenAddress netip.AddrPort `yaml:"media_listen_address"`
	PublicMediaAddress netip.AddrPort `yaml:"public_media_address"`
	// SecondMediaAddress, if set, is a further address for clients, normally of the other IP family. The node binds it as it is.
	SecondMediaAddress netip.AddrPort `yaml:"second_media_address"`
	// HTTPAddress is the TCP address of a gateway's API and web client.
	HTTPAddress       netip.AddrPort `yaml:"http_address"`
	HTTPListenAddress netip.AddrPort `yaml:"http_listen_address"`
	// SecondHTTPAddress, if set, is a further address for browsers, normally of the other IP family. The gateway binds it as it is.
	SecondHTTPAddress netip.AddrPort `yaml:"second_http_address"`
	// TLSCertificate and TLSKey are the PEM files that a gateway presents to browsers, absolute or in the
	// secrets directory. Without them it presents its cluster certificate.
	TLSCertificate string `yaml:"tls_certificate,omitempty"`
	TLSKey         string `yaml:"tls_key,omitempty"`
	// PlainHTTP turns TLS off, for a gateway behind a proxy that provides it.
	PlainHTTP bool `yaml:"plain_http,omitempty"`
	// PublicURL, if set, is the origin at which browsers reach this gateway and no other. Pages join through it
	// when their own gateway fails.
	PublicURL string `yaml:"public_url,omitempty"`
	// WebRTCAddress, if set, is the UDP and TCP address at which WHIP and WHEP peers reach a gateway.
	WebRTCAddress       netip.AddrPort `yaml:"webrtc_address"`
	WebRTCListenAddress netip.AddrPort `yaml:"webrtc_listen_address"`
	// SecondWebRTCAddress, if set, is to WebRTCAddress what SecondHTTPAddress is to HTTPAddress.
	SecondWebRTCAddress netip.AddrPort `yaml:"second_webrtc_address"`
	// DebugAddress, if set, serves readiness, metrics and profiles without authentication.
	DebugAddress netip.AddrPort `yaml:"debug_address"`

	// WorkerCount is a relay's number of event loops, one per CPU core. 0 counts as 1.
	WorkerCount int `yaml:"worker_count,omitzero"`
	// EgressMbps is the bandwidth that a relay may use, in Mbit/s of IP packets. 0 is unlimited.
	EgressMbps uint32 `yaml:"egress_mbps,omitzero"`
}

// GetControlListenAddress returns the address that the node's mesh binds.
func (n *Node) GetControlListenAddress() netip.AddrPort {
	return cmp.Or(n.ControlListenAddress, n.ControlAddress)
}

// GetMediaListenAddress returns the address that a core or relay binds.
func (n *Node) GetMediaListenAddress() netip.AddrPort {
	return cmp.Or(n.MediaListenAddress, n.MediaAddress)
}

// GetPublicMediaAddress returns the address at which clients reach a core or relay.
func (n *Node) GetPublicMediaAddress() netip.AddrPort {
	return cmp.Or(n.PublicMediaAddress, n.MediaAddress)
}

// GetHTTPListenAddress returns the address that a gateway binds.
func (n *Node) GetHTTPListenAddress() netip.AddrPort {
	return cmp.Or(n.HTTPListenAddress, n.HTTPAddress)
}

// GetURL returns the base URL of a gateway.
func (n *Node) GetURL() string {
	if n.UsesTLS() {
		return "https://" + n.HTTPAddress.String()
	}
	return "http://" + n.HTTPAddress.String()
}

// UsesTLS reports whether a gateway serves HTTPS. By default only one on loopback does not.
func (n *Node) UsesTLS() bool {
	isLocal := n.GetHTTPListenAddress().Addr().IsLoopback() && (!n.SecondHTTPAddress.IsValid() || n.SecondHTTPAddress.Addr().IsLoopback())
	return n.TLSCertificate != "" || !n.PlainHTTP && !isLocal
}

// FindFixedDifference returns a field that differs from running and that only a restart can apply, or "".
func (n *Node) FindFixedDifference(running *Node) string {
	for _, field := range []struct {
		name    string
		isEqual bool
	}{
		{"name", n.Name == running.Name}, {"role", n.Role == running.Role}, {"region", n.Region == running.Region},
		{"fingerprint", n.Fingerprint == running.Fingerprint}, {"worker_count", n.WorkerCount == running.WorkerCount},
		{"control_address", n.GetControlListenAddress() == running.GetControlListenAddress()},
		{"http_address", n.GetHTTPListenAddress() == running.GetHTTPListenAddress()},
		{"webrtc_address", n.WebRTCAddress == running.WebRTCAddress},
		{"webrtc_listen_address", n.WebRTCListenAddress == running.WebRTCListenAddress},
		{"second_http_address", n.SecondHTTPAddress == running.SecondHTTPAddress},
		{"second_webrtc_address", n.SecondWebRTCAddress == running.SecondWebRTCAddress},
		{"egress_mbps", n.EgressMbps == running.EgressMbps}, {"has_predecessor", n.HasPredecessor == running.HasPredecessor},
		{"generation", n.Generation == running.Generation},
		{"debug_address", n.DebugAddress == running.DebugAddress}, {"plain_http or tls_certificate", n.UsesTLS() == running.UsesTLS()},
	} {
		if !field.isEqual {
			return field.name
		}
	}
	return ""
}

// GetWorkerCount returns the number of a core's or relay's event loops.
func (n *Node) GetWorkerCount() int { return max(1, n.WorkerCount) }

// Clone returns a copy of c that shares only Floor with it.
func (c *Cluster) Clone() *Cluster {
	clone := *c
	clone.Nodes = slices.Clone(c.Nodes)
	return &clone
}

// GetExpiryUnixSeconds returns the time before which a class must have ended to be deleted at now, or 0 to delete none.
func (c *Cluster) GetExpiryUnixSeconds(now time.Time) uint32 {
	const secondsPerDay = 24 * 60 * 60
	// AddDate overflows without an error.
	if c.RetentionDays == 0 || int64(c.RetentionDays) >= now.Unix()/secondsPerDay {
		return 0
	}
	return uint32(max(0, now.AddDate(0, 0, -c.RetentionDays).Unix()))
}

// GetQualityRetentionDays returns QualityRetentionDays or its default.
func (c *Cluster) GetQualityRetentionDays() uint16 {
	const defaultDayCount = 14
	return cmp.Or(c.QualityRetentionDays, defaultDayCount)
}

// GetNode returns the element of Nodes with the ID, or nil.
func (c *Cluster) GetNode(id link.NodeID) *Node {
	if index := slices.IndexFunc(c.Nodes, func(n Node) bool { return n.ID == id }); index >= 0 {
		return &c.Nodes[index]
	}
	return nil
}

// FindNode returns the node with the given name or decimal ID, and with role unless that is empty.
func (c *Cluster) FindNode(role Role, nameOrID string) (*Node, error) {
	var names []string
	for index := range c.Nodes {
		node := &c.Nodes[index]
		if role != "" && node.Role != role {
			continue
		}
		if node.Name == nameOrID || strconv.Itoa(int(node.ID)) == nameOrID {
			return node, nil
		}
		names = append(names, node.Name)
	}
	return nil, fmt.Errorf("the cluster has no %s %q, expected one of %v", strings.TrimSpace(string(role)+" node"), nameOrID, names)
}

// GetNodes returns the elements of Nodes that have the role.
func (c *Cluster) GetNodes(role Role) []*Node {
	var nodes []*Node
	for index := range c.Nodes {
		if c.Nodes[index].Role == role {
			nodes = append(nodes, &c.Nodes[index])
		}
	}
	return nodes
}

// GetDataDirectory returns the directory of a floor node's log, or of a recorder's recordings.
func (c *Cluster) GetDataDirectory(node *Node) string {
	return filepath.Join(c.DataDirectory, node.Name)
}

// GetNodeIDs returns the IDs of the nodes with role.
func (c *Cluster) GetNodeIDs(role Role) (ids []link.NodeID) {
	for _, node := range c.GetNodes(role) {
		ids = append(ids, node.ID)
	}
	return ids
}

// GetTopology returns the cores, relays and shard count.
func (c *Cluster) GetTopology() *placement.Topology {
	convertNodes := func(role Role) (nodes []placement.Node) {
		for _, n := range c.GetNodes(role) {
			nodes = append(nodes, placement.Node{
				ID: n.ID, Region: n.Region, Machine: n.Machine, WorkerCount: n.WorkerCount, IsEnrolled: n.IsEnrolled(),
			})
		}
		return nodes
	}
	topology := &placement.Topology{Cores: convertNodes(RoleCore), Relays: convertNodes(RoleRelay), ShardCount: len(c.Floor.Shards)}
	for shard, replicas := range c.Floor.Shards {
		// An enrolled node knows only the floor nodes that have registered.
		leader := cmp.Or(c.GetNode(floor.RankReplicas(floor.Group(shard), replicas)[0]), &Node{})
		topology.LeaderRegions = append(topology.LeaderRegions, leader.Region)
	}
	return topology
}
