// Package cluster runs a cluster of real server processes on loopback, for `classroom dev`,
// benchmarks and tests. It requires Linux.
package cluster

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"net/http"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"slices"
	"sync"
	"syscall"
	"time"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/config"
	"zuhra.academy/classroom/internal/link"
)

const tokenLifetime = 7 * 24 * time.Hour

// NodeSpec describes one process. Its node ID is its index in Options.Nodes plus one.
type NodeSpec struct {
	Role   config.Role
	Region string
	// Name defaults to "ROLE-N", and Machine to Name.
	Name, Machine string
	// WorkerCount applies to relays and defaults to 1.
	WorkerCount int
	// CPUs is the process's CPU affinity. By default it inherits the caller's.
	CPUs []int
	// HTTPPort applies to gateways and defaults to a free port.
	HTTPPort uint16
	// IsRemote marks a node of Options.Prepared that another machine runs.
	IsRemote bool
}

// Options describes a cluster.
type Options struct {
	// Directory receives the configuration, secrets, floor data and logs. It must not hold a cluster.
	Directory string
	// Binary is the path of the classroom executable. See BuildBinary.
	Binary string
	// Nodes defaults to GetDefaultNodes(), and ShardCount to 2.
	Nodes      []NodeSpec
	ShardCount int
	// Address is that of every node without one from Prepared, by default 127.0.0.1.
	Address netip.Addr
	// Prepared, if set, supplies the nodes' addresses, the floor's groups and the secrets. Only the data is
	// then in Directory.
	Prepared *config.Cluster
	// LogLevel is debug, info (the default), warn or error.
	LogLevel string
	// RewriteConfig, if set, edits the copy of the cluster file that node self reads. To route the link
	// from self to a peer through a proxy, set the peer's MediaAddress or ControlAddress in the copy.
	// The addresses that self binds and those that clients use are already pinned in the copy.
	RewriteConfig func(self link.NodeID, nodeConfig *config.Cluster) error
}

// GetDefaultNodes returns two regions, each with a gateway, a core and three relays (two hubs and an
// edge for any class), and three floor replicas.
func GetDefaultNodes() []NodeSpec {
	var nodes []NodeSpec
	for _, role := range []struct {
		role  config.Role
		count int
	}{{config.RoleGateway, 2}, {config.RoleFloor, 3}, {config.RoleCore, 2}, {config.RoleRelay, 6}} {
		for index := range role.count {
			nodes = append(nodes, NodeSpec{Role: role.role, Region: []string{"north", "south"}[index%2]})
		}
	}
	return nodes
}

// GetRecorderNodes returns a recorder for each region of GetDefaultNodes.
func GetRecorderNodes() []NodeSpec {
	return []NodeSpec{{Role: config.RoleRecorder, Region: "north"}, {Role: config.RoleRecorder, Region: "south"}}
}

// Cluster is a configured cluster and its processes. Its methods are safe for concurrent use, except
// that calls that start and stop the same node must not overlap.
type Cluster struct {
	// Config holds the addresses that the nodes bind. ConfigPath is its file.
	Config     *config.Cluster
	ConfigPath string

	options    Options
	ports      *PortAllocator
	signingKey ed25519.PrivateKey
	adminToken string
	// httpClient trusts the gateways' certificates.
	httpClient *http.Client
	members    []*Member

	mutex     sync.Mutex
	processes map[link.NodeID]*process
	// lastCopies is indexed by region.
	lastCopies map[string]configCopy
}

type configCopy struct {
	path   string
	config *config.Cluster
}

// BuildBinary compiles cmd/classroom into outputDirectory and returns the executable's path. The
// working directory must be inside the module.
func BuildBinary(ctx context.Context, outputDirectory string, buildFlags ...string) (string, error) {
	path, err := filepath.Abs(filepath.Join(outputDirectory, "classroom"))
	if err != nil {
		return "", err
	}
	arguments := append(append([]string{"build", "-o", path}, buildFlags...), "zuhra.academy/classroom/cmd/classroom")
	if output, err := exec.CommandContext(ctx, "go", arguments...).CombinedOutput(); err != nil {
		return "", fmt.Errorf("build cmd/classroom: %w\n%s", err, output)
	}
	return path, nil
}

// Create reserves ports and writes the configuration and secrets. It starts no process. The caller
// must call Stop.
func Create(options Options) (*Cluster, error) {
	if options.Nodes == nil {
		options.Nodes = GetDefaultNodes()
	}
	c := &Cluster{
		ConfigPath: filepath.Join(options.Directory, config.FileName),
		options:    options,
		ports:      &PortAllocator{host: options.Address},
		processes:  make(map[link.NodeID]*process),
		lastCopies: make(map[string]configCopy),
	}
	if err := c.writeFiles(); err != nil {
		c.ports.Release()
		return nil, err
	}
	return c, nil
}

// initializeConfig sets c.Config, and writes it to c.ConfigPath.
func (c *Cluster) initializeConfig() (err error) {
	if c.options.Prepared != nil {
		c.Config = c.options.Prepared.Clone()
		c.Config.DataDirectory, err = filepath.Abs(filepath.Join(c.options.Directory, "data"))
		if err != nil {
			return err
		}
		return c.Config.Save(c.ConfigPath)
	}
	roleCounts := make(map[config.Role]int)
	var nodes []config.Node
	for index, spec := range c.options.Nodes {
		roleCounts[spec.Role]++
		name := cmp.Or(spec.Name, fmt.Sprintf("%s-%d", spec.Role, roleCounts[spec.Role]))
		node := config.Node{
			ID: link.NodeID(index + 1), Name: name, Role: spec.Role,
			Region: spec.Region, Machine: cmp.Or(spec.Machine, name), WorkerCount: spec.WorkerCount,
		}
		node.AssignAddresses(c.ports.AllocateAddress)
		if spec.HTTPPort != 0 {
			node.HTTPAddress = getLoopbackAddress(int(spec.HTTPPort))
		}
		nodes = append(nodes, node)
	}
	if c.ports.err != nil {
		return c.ports.err
	}
	c.Config, err = config.Initialize(c.options.Directory, nodes, config.LayOutFloor(nodes, cmp.Or(c.options.ShardCount, 2)))
	return err
}

func (c *Cluster) writeFiles() (err error) {
	if err := c.initializeConfig(); err != nil {
		return err
	}
	c.signingKey, err = c.Config.LoadTokenSigningKey()
	if err != nil {
		return err
	}
	c.adminToken, err = c.IssueToken("", auth.RoleAdmin, "admin", "")
	if err != nil {
		return err
	}
	transport, err := c.Config.NewGatewayTransport()
	if err != nil {
		return err
	}
	c.httpClient = &http.Client{Transport: transport}
	return os.MkdirAll(filepath.Join(c.options.Directory, "logs"), 0o755)
}

// writeNodeConfig returns the path of the cluster file that node reads.
func (c *Cluster) writeNodeConfig(node *config.Node) (string, error) {
	if c.options.RewriteConfig == nil {
		return c.ConfigPath, nil
	}
	path := filepath.Join(c.options.Directory, "cluster."+node.Name+".yaml")
	if _, err := os.Stat(path); err == nil {
		return path, nil
	}
	nodeConfig := c.Config.Clone()
	for index := range nodeConfig.Nodes {
		n := &nodeConfig.Nodes[index]
		n.ControlListenAddress, n.MediaListenAddress, n.PublicMediaAddress = n.ControlAddress, n.MediaAddress, n.MediaAddress
	}
	if err := c.options.RewriteConfig(node.ID, nodeConfig); err != nil {
		return "", err
	}
	// The nodes of a region usually have the same copy, and encoding 1,000 nodes takes 0.2 s.
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if last := c.lastCopies[node.Region]; reflect.DeepEqual(last.config, nodeConfig) {
		return path, os.Link(last.path, path)
	}
	c.lastCopies[node.Region] = configCopy{path, nodeConfig}
	return path, nodeConfig.Save(path)
}

// GetOwnNodes returns the nodes that are not remote.
func (c *Cluster) GetOwnNodes() []config.Node {
	return slices.DeleteFunc(slices.Clone(c.Config.Nodes), func(node config.Node) bool { return c.options.Nodes[node.ID-1].IsRemote })
}

// Start starts every own node, and returns once all are ready and every gateway has heard from the
// directory and from every relay. It calls Options.RewriteConfig once per node, in order.
func (c *Cluster) Start(ctx context.Context) error {
	nodes := c.GetOwnNodes()
	for _, node := range nodes {
		if err := c.StartNode(node.ID); err != nil {
			return err
		}
	}
	for _, node := range nodes {
		if err := c.WaitUntilReady(ctx, node.ID); err != nil {
			return err
		}
	}
	defer c.httpClient.CloseIdleConnections()
	for _, gateway := range nodes {
		if gateway.Role != config.RoleGateway {
			continue
		}
		apiClient := api.Client{GatewayURL: gateway.GetURL(), HTTPClient: c.httpClient}
		err := c.pollNode(ctx, gateway.ID, func(ctx context.Context) error {
			health, err := apiClient.GetHealth(ctx)
			if err == nil && (!health.DirectoryReachable || health.LiveRelayCount < health.RelayCount) {
				return fmt.Errorf("health is %+v", health)
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// Stop terminates every process without a drain, and releases the ports. It returns an error for each node that failed
// at any time without having been killed, or that did not shut down cleanly.
func (c *Cluster) Stop() error {
	failures := make([]error, len(c.Config.Nodes))
	var group sync.WaitGroup
	for index, node := range c.Config.Nodes {
		group.Go(func() { failures[index] = c.stopNode(node.ID, syscall.SIGINT) })
	}
	for _, member := range c.members {
		member.SendSignal(syscall.SIGKILL)
		// Whoever started the member checks its exit status.
		_ = member.WaitForExit(context.Background())
	}
	group.Wait()
	c.ports.Release()
	return errors.Join(failures...)
}

// AdoptAddedNodes reads the nodes that `classroom add` has appended to the cluster file, so that
// StartNode can start them, and returns their IDs. No other method may run meanwhile.
func (c *Cluster) AdoptAddedNodes() (added []link.NodeID, err error) {
	loaded, err := config.Load(c.ConfigPath)
	if err != nil {
		return nil, err
	}
	for _, node := range loaded.Nodes[len(c.Config.Nodes):] {
		added, c.options.Nodes = append(added, node.ID), append(slices.Clip(c.options.Nodes), NodeSpec{})
	}
	c.Config = loaded
	return added, nil
}

// GetGatewayURL returns the URL of the first gateway in region, or of the first gateway if region has none.
func (c *Cluster) GetGatewayURL(region string) string {
	gateways := c.Config.GetNodes(config.RoleGateway)
	for _, gateway := range gateways {
		if gateway.Region == region {
			return gateway.GetURL()
		}
	}
	return gateways[0].GetURL()
}

// GetAdminClient returns a client of the first gateway that can create, list and end classes.
func (c *Cluster) GetAdminClient() *api.Client {
	return &api.Client{GatewayURL: c.GetGatewayURL(""), HTTPClient: c.httpClient, AdminToken: c.adminToken}
}

// IssueToken signs a token that is valid for a week.
func (c *Cluster) IssueToken(className string, role auth.Role, user class.UserID, name string) (string, error) {
	return auth.SignToken(c.signingKey,
		auth.Claims{Class: className, Role: role, User: user, Name: name, Expiry: time.Now().Add(tokenLifetime)})
}

// GetLogPath returns the file to which the node's output is appended.
func (c *Cluster) GetLogPath(id link.NodeID) string {
	return filepath.Join(c.options.Directory, "logs", c.Config.GetNode(id).Name+".log")
}
