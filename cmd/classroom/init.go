package main

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"text/tabwriter"

	"zuhra.academy/classroom/internal/config"
)

type initCommand struct {
	Machines     []string `arg:"" name:"machine" help:"Machines as NAME,REGION,IP[,PUBLIC_IP]."`
	Directory    string   `short:"d" default:"." help:"Directory for the cluster file and the secrets."`
	FirstPort    uint16   `default:"7000" help:"First of the consecutive ports that each machine uses."`
	RelayWorkers int      `default:"2" help:"Event loops of each relay. Use one per CPU core."`
	Shards       uint8    `default:"4" help:"Raft groups over which classes are spread."`
	FloorNodes   uint8    `help:"Floor nodes, by default 3 or 5. With more than 5, the shards are spread over them." placeholder:"COUNT"`
}

func (c *initCommand) Run() error {
	var machines []config.Machine
	for _, text := range c.Machines {
		machine, err := parseMachine(text)
		if err != nil {
			return err
		}
		if slices.ContainsFunc(machines, func(m config.Machine) bool { return m.Name == machine.Name }) {
			return fmt.Errorf("machine %q is listed twice", machine.Name)
		}
		machines = append(machines, machine)
	}
	if c.FloorNodes != 0 && (c.FloorNodes < 3 || int(c.FloorNodes) > max(len(machines), 3)) {
		return fmt.Errorf("--floor-nodes is %d, expected at least 3, and at most one for each machine", c.FloorNodes)
	}
	nodes := config.LayOutNodesWithFloorCount(machines, c.FirstPort, c.RelayWorkers, int(c.FloorNodes))
	groups := config.LayOutFloor(nodes, int(c.Shards))
	replicas := append(slices.Concat(groups.Shards...), groups.Directory...)
	if slices.ContainsFunc(nodes, func(n config.Node) bool { return n.Role == config.RoleFloor && !slices.Contains(replicas, n.ID) }) {
		return fmt.Errorf("--shards is %d, which leaves some of the %d floor nodes without a group", c.Shards, c.FloorNodes)
	}
	cluster, err := config.Initialize(c.Directory, nodes, groups)
	if err != nil {
		return err
	}
	fmt.Printf("Wrote %s and %s. Export them to each machine, and start:\n\n", filepath.Join(c.Directory, config.FileName),
		cluster.SecretsDirectory)
	return printNodes(slices.SortedStableFunc(slices.Values(cluster.Nodes), func(a, b config.Node) int {
		return strings.Compare(a.Machine, b.Machine)
	}))
}

// printTable aligns the tab-separated columns of rows on standard output.
func printTable(rows []string) error {
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	if _, err := fmt.Fprintln(table, strings.Join(rows, "\n")); err != nil {
		return err
	}
	return table.Flush()
}
