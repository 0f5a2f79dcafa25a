package main

import (
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"text/tabwriter"

	"zuhra.academy/classroom/internal/config"
)

type initCommand struct {
	Machines     []string `arg:"" name:"machine" help:"Machines as NAME,REGION,IP."`
	Directory    string   `short:"d" default:"." help:"Directory for the cluster file and the secrets."`
	FirstPort    uint16   `default:"7000" help:"First of the consecutive ports that each machine uses."`
	RelayWorkers int      `default:"2" help:"Event loops of each relay. Use one per CPU core."`
	Shards       uint8    `default:"4" help:"Raft groups over which classes are spread."`
}

func (c *initCommand) Run() error {
	var machines []config.Machine
	for _, text := range c.Machines {
		fields := strings.Split(strings.ReplaceAll(text, " ", ""), ",")
		if len(fields) != 3 {
			return fmt.Errorf("machine is %q, expected NAME,REGION,IP such as m1,north,10.0.0.1", text)
		}
		address, err := netip.ParseAddr(fields[2])
		if err != nil {
			return fmt.Errorf("machine %q has address %q, expected an IP address", fields[0], fields[2])
		}
		if slices.ContainsFunc(machines, func(m config.Machine) bool { return m.Name == fields[0] }) {
			return fmt.Errorf("machine %q is listed twice", fields[0])
		}
		machines = append(machines, config.Machine{Name: fields[0], Region: fields[1], Address: address})
	}
	nodes := config.LayOutNodes(machines, c.FirstPort, c.RelayWorkers)
	cluster, err := config.Initialize(c.Directory, nodes, config.LayOutFloor(nodes, int(c.Shards)))
	if err != nil {
		return err
	}
	fmt.Printf("Wrote %s and %s. Start each node beside a copy of both:\n\n", filepath.Join(c.Directory, config.FileName), cluster.SecretsDirectory)
	rows := []string{"MACHINE\tCOMMAND"}
	for _, machine := range machines {
		for _, node := range cluster.Nodes {
			if node.Machine == machine.Name {
				rows = append(rows, fmt.Sprintf("%s\tclassroom %s %s", machine.Name, node.Role, node.Name))
			}
		}
	}
	return printTable(rows)
}

// printTable aligns the tab-separated columns of rows on standard output.
func printTable(rows []string) error {
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	if _, err := fmt.Fprintln(table, strings.Join(rows, "\n")); err != nil {
		return err
	}
	return table.Flush()
}
