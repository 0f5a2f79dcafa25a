package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/goccy/go-yaml"
	"github.com/goccy/go-yaml/ast"

	"zuhra.academy/classroom/internal/config"
	"zuhra.academy/classroom/internal/floor/replica"
	"zuhra.academy/classroom/internal/node"
)

// floorNodeTimeout bounds the wait for a floor node's connection or response header.
const floorNodeTimeout = 5 * time.Second

type replicaCommand struct {
	Status        replicaStatusCommand `cmd:"" help:"Show the groups of a running floor node, and what they wait for."`
	ForceRecovery forceRecoveryCommand `cmd:"" help:"Continue after a majority has lost its data. Acknowledged writes can be lost."`
	Backup        backupCommand        `cmd:"" help:"Copy a running floor node's data to a new file."`
	Restore       restoreCommand       `cmd:"" help:"Create a stopped floor node's data from backups."`
	Replace       replaceCommand       `cmd:"" help:"Move a stopped floor node to another machine for good."`
}

// floorNodeArgument selects a floor node.
type floorNodeArgument struct {
	configFlag
	Node string `arg:"" help:"Name or ID of the floor node."`
}

func (a *floorNodeArgument) loadNode() (*config.Cluster, *config.Node, error) {
	cluster, err := config.Load(a.Config)
	if err != nil {
		return nil, nil, err
	}
	target, err := cluster.FindNode(config.RoleFloor, a.Node)
	return cluster, target, err
}

// callNode sends a request to the node's debug address, and passes the body of a success to readBody.
func (a *floorNodeArgument) callNode(ctx context.Context, method, path string, readBody func(io.Reader) error) error {
	cluster, target, err := a.loadNode()
	if err != nil {
		return err
	}
	if !target.DebugAddress.IsValid() {
		return fmt.Errorf("node %s has no debug_address", target.Name)
	}
	secrets, err := cluster.LoadSecrets(target)
	if err != nil {
		return err
	}
	authorization, err := node.DeriveAuthorization(secrets)
	if err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(ctx, method, "http://"+target.DebugAddress.String()+path, nil)
	if err != nil {
		return err
	}
	request.Header.Set("Authorization", authorization)
	transport := &http.Transport{DialContext: (&net.Dialer{Timeout: floorNodeTimeout}).DialContext, ResponseHeaderTimeout: floorNodeTimeout}
	if path == node.BackupPath {
		transport.ResponseHeaderTimeout += replica.BarrierTimeout
	}
	response, err := transport.RoundTrip(request)
	if err != nil {
		return fmt.Errorf("node %s does not answer; run this command on machine %s: %w", target.Name, target.Machine, err)
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		reason, err := io.ReadAll(response.Body)
		return errors.Join(fmt.Errorf("node %s: %s", target.Name, strings.TrimSpace(string(reason))), err)
	}
	return readBody(response.Body)
}

type replicaStatusCommand struct{ floorNodeArgument }

func (c *replicaStatusCommand) Run(ctx context.Context) error {
	return c.callNode(ctx, http.MethodGet, "/status", func(body io.Reader) error {
		var status struct{ Floor []replica.GroupStatus }
		if err := json.NewDecoder(body).Decode(&status); err != nil {
			return err
		}
		rows := []string{"GROUP\tLEADER\tTERM\tAPPLIED\tSTATE"}
		for _, group := range status.Floor {
			rows = append(rows, fmt.Sprintf("%s\t%d\t%d\t%d\t%s", replica.FormatGroupName(group.Group), group.Leader, group.Term,
				group.AppliedIndex, group.DescribeState()))
		}
		return printTable(rows)
	})
}

type forceRecoveryCommand struct {
	floorNodeArgument
	AcceptDataLoss bool `required:"" help:"Confirm that writes which only the lost disks held are lost."`
}

func (c *forceRecoveryCommand) Run(ctx context.Context) error {
	if !c.AcceptDataLoss {
		return errors.New("--accept-data-loss is false, expected true")
	}
	return c.callNode(ctx, http.MethodPost, node.ForceRecoveryPath, func(io.Reader) error {
		_, err := fmt.Println("The override lasts 10 s. It needs every replica to run, so replace a dead one first. " +
			"Check the result with `classroom replica status`.")
		return err
	})
}

type backupCommand struct {
	floorNodeArgument
	File       string `arg:"" help:"Path of the backup, which must not exist."`
	AllowStale bool   `help:"Copy a node that has no leader or lags behind it. The backup can then lack acknowledged writes."`
}

func (c *backupCommand) Run(ctx context.Context) error {
	file, err := os.OpenFile(c.File, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	if err = errors.Join(c.fetchBackup(ctx, file, node.BackupStallTimeout), file.Sync(), file.Close()); err != nil {
		return errors.Join(err, os.Remove(c.File))
	}
	return config.SyncParentDirectory(c.File)
}

// fetchBackup copies and verifies the node's backup, and fails once the node has sent nothing for stallTimeout.
func (c *backupCommand) fetchBackup(ctx context.Context, output io.Writer, stallTimeout time.Duration) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	path := node.BackupPath
	if c.AllowStale {
		path += "?" + node.AllowStaleParameter
	}
	return c.callNode(ctx, http.MethodGet, path, func(body io.Reader) error {
		timer := time.AfterFunc(stallTimeout, func() { cancel(fmt.Errorf("node %s has sent nothing for %v", c.Node, stallTimeout)) })
		defer timer.Stop()
		return replica.VerifyBackup(io.TeeReader(body, io.MultiWriter(output, timerResetter{timer, stallTimeout})))
	})
}

// timerResetter restarts timer at each write.
type timerResetter struct {
	timer   *time.Timer
	timeout time.Duration
}

func (r timerResetter) Write(data []byte) (int, error) {
	r.timer.Reset(r.timeout)
	return len(data), nil
}

type restoreCommand struct {
	floorNodeArgument
	Files        []*os.File `arg:"" name:"file" help:"Backups of any nodes."`
	UseFileOrder bool       `help:"Take each group from the first file that holds it. Required if several files hold one group."`
}

func (c *restoreCommand) Run(ctx context.Context) error {
	cluster, target, err := c.loadNode()
	if err != nil {
		return err
	}
	var backups []io.ReadSeeker
	for _, file := range c.Files {
		backups = append(backups, file)
	}
	if !c.UseFileOrder {
		overlaps, err := replica.DescribeBackupOverlaps(backups)
		if err != nil {
			return err
		}
		if len(overlaps) > 0 {
			return fmt.Errorf("several backups hold the same group; pass only one of them, "+
				"or pass --use-file-order to take each group from the first file that holds it:\n%s", strings.Join(overlaps, "\n"))
		}
	}
	replicas := replica.Config{Self: target.ID, Shards: cluster.Floor.Shards, Directory: cluster.Floor.Directory}
	return replica.RestoreBackups(ctx, replicas, cluster.GetDataDirectory(target), backups...)
}

type replaceCommand struct {
	floorNodeArgument
	Address netip.AddrPort `required:"" help:"The new control address, as IP:PORT."`
	Machine string         `required:"" help:"Name of the new machine."`
	Region  string         `help:"Region of the new machine. Defaults to the old one."`
}

func (c *replaceCommand) Run() error {
	lock, err := c.lockDirectory()
	if err != nil {
		return err
	}
	defer lock.Close()
	cluster, target, err := c.loadNode()
	if err != nil {
		return err
	}
	if connection, err := net.DialTimeout("tcp", target.ControlAddress.String(), floorNodeTimeout); err == nil {
		return errors.Join(fmt.Errorf("node %s still listens on %s; stop it first", target.Name, target.ControlAddress), connection.Close())
	}
	index := slices.IndexFunc(cluster.Nodes, func(n config.Node) bool { return n.ID == target.ID })
	fields := map[string]string{"control_address": c.Address.String(), "machine": c.Machine, "region": c.Region}
	if target.ControlListenAddress.IsValid() {
		fields["control_listen_address"] = netip.AddrPortFrom(netip.IPv6Unspecified(), c.Address.Port()).String()
	}
	port := findFreeDebugAddress(cluster, target, c.Machine, c.Address.Port()).Port()
	if address := netip.AddrPortFrom(selectDebugIP(target, c.Address.Addr()), port); address != target.DebugAddress {
		fields["debug_address"] = address.String()
		fmt.Printf("On %s debug_address %s is not available, so %s gets %s.\n", c.Machine, target.DebugAddress, target.Name, address)
	}
	// A new fingerprint revokes the key that the old machine holds.
	writeKeyFile, err := cluster.ReissueCertificate(target)
	if err != nil {
		return err
	}
	fields["fingerprint"] = target.Fingerprint.String()
	// The time keeps two replacements apart even if the second starts from an old copy of the cluster file.
	generation := max(target.Generation+1, uint64(time.Now().Unix()))
	if err := replaceNodeFields(c.Config, index, fields, "has_predecessor: true", fmt.Sprint("generation: ", generation)); err != nil {
		return err
	}
	if err := writeKeyFile(); err != nil {
		return fmt.Errorf("repeat the command, because the new key of %s was not stored: %w", target.Name, err)
	}
	fmt.Printf("Updated %s and the node's key. Export them to the machines, and send SIGHUP to every node. "+
		"Then run `classroom floor %s` on %s.\n", c.Config, target.Name, c.Machine)
	return nil
}

// selectDebugIP returns an IP that moved can bind on the machine with controlIP. The debug server has no authentication, so it
// never moves to a public one.
func selectDebugIP(moved *config.Node, controlIP netip.Addr) netip.Addr {
	switch ip := moved.DebugAddress.Addr(); {
	case !ip.IsValid() || ip.IsLoopback() || ip.IsUnspecified() || controlIP == moved.ControlAddress.Addr():
		return ip
	case controlIP.IsPrivate() && !moved.ControlListenAddress.IsValid():
		return controlIP
	default:
		return netip.MustParseAddr("127.0.0.1")
	}
}

// findFreeDebugAddress returns the debug address of moved with the first port, from its own, that no other node on machine binds.
func findFreeDebugAddress(cluster *config.Cluster, moved *config.Node, machine string, controlPort uint16) netip.AddrPort {
	usedPorts := []uint16{controlPort}
	for _, other := range cluster.Nodes {
		if other.Machine == machine && other.ID != moved.ID {
			usedPorts = append(usedPorts, other.DebugAddress.Port(), other.GetControlListenAddress().Port(), other.WebRTCAddress.Port(),
				other.GetMediaListenAddress().Port(), other.GetHTTPListenAddress().Port())
		}
	}
	address := moved.DebugAddress
	for address.IsValid() && slices.Contains(usedPorts, address.Port()) {
		address = netip.AddrPortFrom(address.Addr(), address.Port()+1)
	}
	return address
}

// replaceNodeFields sets the non-empty fields of a node, and sets or adds literals, each of the form "name: value". It keeps the rest
// of the file, with its comments and relative paths, and changes nothing if the result is invalid.
func replaceNodeFields(path string, nodeIndex int, fields map[string]string, literals ...string) error {
	document, err := config.ParseDocument(path)
	if err != nil {
		return err
	}
	entryPath := (&yaml.PathBuilder{}).Root().Child("nodes").Index(uint(nodeIndex)).Build()
	entry, err := entryPath.FilterFile(config.SelectContent(document))
	if err != nil {
		return fmt.Errorf("find %s: %w", entryPath, err)
	}
	// The library's paths do not pass through an anchor.
	if anchor, isAnchor := entry.(*ast.AnchorNode); isAnchor {
		entry = anchor.Value
	}
	entryFile := &ast.File{Docs: []*ast.DocumentNode{ast.Document(nil, entry)}}
	for name, value := range fields {
		if value == "" {
			continue
		}
		field := (&yaml.PathBuilder{}).Root().Child(name).Build()
		if err := field.ReplaceWithReader(entryFile, strings.NewReader(strconv.Quote(value))); err != nil {
			return fmt.Errorf("set %s of %s: %w", name, entryPath, err)
		}
	}
	for _, literal := range literals {
		name, value, _ := strings.Cut(literal, ": ")
		field := (&yaml.PathBuilder{}).Root().Child(name).Build()
		if _, err = field.FilterFile(entryFile); err == nil {
			err = field.ReplaceWithReader(entryFile, strings.NewReader(value))
		} else {
			err = (&yaml.PathBuilder{}).Root().Build().MergeFromReader(entryFile, strings.NewReader(literal))
		}
		if err != nil {
			return fmt.Errorf("set %s of %s: %w", name, entryPath, err)
		}
	}
	temporaryPath := filepath.Clean(path) + ".new"
	if err := os.WriteFile(temporaryPath, []byte(document.String()), 0o644); err != nil {
		return err
	}
	if _, err := config.Load(temporaryPath); err != nil {
		return errors.Join(err, os.Remove(temporaryPath))
	}
	return config.ReplaceFile(filepath.Clean(path), []byte(document.String()), 0o644)
}
