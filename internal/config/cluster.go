// Package config reads, validates and creates the cluster file and the secrets beside it.
package config

import (
	"cmp"
	"fmt"
	"net/netip"
	"path/filepath"
	"slices"
	"strconv"

	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/placement"
)

// FileName is the name under which Initialize writes the cluster file.
const FileName = "cluster.yaml"

// Role is the job of a node.
type Role string

// Roles.
const (
	RoleGateway Role = "gateway"
	RoleFloor   Role = "floor"
	RoleCore    Role = "core"
	RoleRelay   Role = "relay"
)

// Cluster is the content of a cluster file. Nodes may hold different copies of it, as long as the
// copies differ only in addresses and directories.
type Cluster struct {
	// SecretsDirectory holds keys and certificates, and DataDirectory a subdirectory per floor node. In
	// the file they may be relative to the file's own directory; Load resolves them.
	SecretsDirectory string `yaml:"secrets_directory"`
	DataDirectory    string `yaml:"data_directory"`
	Floor            Floor  `yaml:"floor"`
	Nodes            []Node `yaml:"nodes"`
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

	// ControlAddress is the TCP address of the mesh.
	ControlAddress       netip.AddrPort `yaml:"control_address"`
	ControlListenAddress netip.AddrPort `yaml:"control_listen_address"`
	// MediaAddress is the UDP address at which nodes reach a core or relay. Clients use
	// PublicMediaAddress if it is set.
	MediaAddress       netip.AddrPort `yaml:"media_address"`
	MediaListenAddress netip.AddrPort `yaml:"media_listen_address"`
	PublicMediaAddress netip.AddrPort `yaml:"public_media_address"`
	// HTTPAddress is the TCP address of a gateway's API and web client.
	HTTPAddress       netip.AddrPort `yaml:"http_address"`
	HTTPListenAddress netip.AddrPort `yaml:"http_listen_address"`
	// DebugAddress, if set, serves readiness, metrics and profiles without authentication.
	DebugAddress netip.AddrPort `yaml:"debug_address"`

	// WorkerCount is a relay's number of event loops, one per CPU core. 0 counts as 1.
	WorkerCount int `yaml:"worker_count,omitzero"`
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
func (n *Node) GetURL() string { return "http://" + n.HTTPAddress.String() }

// GetWorkerCount returns the number of a core's or relay's event loops.
func (n *Node) GetWorkerCount() int { return max(1, n.WorkerCount) }

// Clone returns a copy of c that shares only Floor with it.
func (c *Cluster) Clone() *Cluster {
	clone := *c
	clone.Nodes = slices.Clone(c.Nodes)
	return &clone
}

// GetNode returns the element of Nodes with the ID, or nil.
func (c *Cluster) GetNode(id link.NodeID) *Node {
	if index := slices.IndexFunc(c.Nodes, func(n Node) bool { return n.ID == id }); index >= 0 {
		return &c.Nodes[index]
	}
	return nil
}

// FindNode returns the node with the role and the given name or decimal ID.
func (c *Cluster) FindNode(role Role, nameOrID string) (*Node, error) {
	var names []string
	for _, node := range c.GetNodes(role) {
		if node.Name == nameOrID || strconv.Itoa(int(node.ID)) == nameOrID {
			return node, nil
		}
		names = append(names, node.Name)
	}
	return nil, fmt.Errorf("the cluster has no %s node %q, expected one of %v", role, nameOrID, names)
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

// GetDataDirectory returns the directory of a floor node's log.
func (c *Cluster) GetDataDirectory(node *Node) string {
	return filepath.Join(c.DataDirectory, node.Name)
}

// GetTopology returns the cores, relays and shard count.
func (c *Cluster) GetTopology() *placement.Topology {
	convertNodes := func(role Role) (nodes []placement.Node) {
		for _, n := range c.GetNodes(role) {
			nodes = append(nodes, placement.Node{ID: n.ID, Region: n.Region, Machine: n.Machine, WorkerCount: n.WorkerCount})
		}
		return nodes
	}
	return &placement.Topology{Cores: convertNodes(RoleCore), Relays: convertNodes(RoleRelay), ShardCount: len(c.Floor.Shards)}
}
