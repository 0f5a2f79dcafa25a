package main

import (
	"errors"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"zuhra.academy/classroom/internal/config"
)

// parseMachine reads NAME,REGION,IP with an optional PUBLIC_IP. An IPv6 address may have brackets.
func parseMachine(text string) (config.Machine, error) {
	fields := strings.Split(strings.ReplaceAll(text, " ", ""), ",")
	if len(fields) != 3 && len(fields) != 4 {
		return config.Machine{}, fmt.Errorf("machine is %q, expected NAME,REGION,IP[,PUBLIC_IP] such as m1,north,10.0.0.1", text)
	}
	machine := config.Machine{Name: fields[0], Region: fields[1]}
	for index, address := range []*netip.Addr{&machine.Address, &machine.PublicAddress}[:len(fields)-2] {
		var err error
		*address, err = netip.ParseAddr(strings.Trim(fields[2+index], "[]"))
		if err != nil {
			return machine, fmt.Errorf("machine %q has address %q, expected an IP address", machine.Name, fields[2+index])
		}
	}
	return machine, nil
}

func printNodes(nodes []config.Node) error {
	rows := []string{"MACHINE\tNODE\tCONTROL (TCP)\tCLIENTS (HTTP)\tCLIENTS (UDP AND TCP)"}
	for _, node := range nodes {
		url, media := "-", "-"
		if node.Role == config.RoleGateway {
			url = node.GetURL()
		}
		if node.WebRTCAddress.IsValid() {
			media = node.WebRTCAddress.String()
		} else if node.MediaAddress.IsValid() {
			media = node.GetPublicMediaAddress().String()
		}
		rows = append(rows, fmt.Sprintf("%s\t%s\t%s\t%s\t%s", node.Machine, node.Name, node.ControlAddress, url, media))
	}
	return printTable(rows)
}

// lockDirectory waits until no other command changes the cluster directory. Closing the result releases the lock.
func (c *configFlag) lockDirectory() (*os.File, error) {
	directory, err := os.Open(filepath.Dir(c.Config))
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(directory.Fd()), syscall.LOCK_EX); err != nil {
		return nil, errors.Join(fmt.Errorf("lock %s: %w", directory.Name(), err), directory.Close())
	}
	return directory, nil
}

type addCommand struct {
	configFlag
	Machine      string        `arg:"" help:"The machine as NAME,REGION,IP[,PUBLIC_IP]."`
	Roles        []config.Role `default:"relay" enum:"gateway,core,relay,recorder" help:"Nodes to add, from ${enum}."`
	FirstPort    uint16        `default:"7000" help:"First of the consecutive ports that the machine uses."`
	RelayWorkers int           `default:"2" help:"Event loops of the relay. Use one per CPU core."`
}

func (c *addCommand) Run() error {
	machine, err := parseMachine(c.Machine)
	if err != nil {
		return err
	}
	lock, err := c.lockDirectory()
	if err != nil {
		return err
	}
	defer lock.Close()
	nodes, err := config.AddNodes(c.Config, machine, c.Roles, c.FirstPort, c.RelayWorkers)
	if err != nil {
		return err
	}
	fmt.Printf("Updated %s. Export it to the new machine and to those with a gateway, and reload the gateways. Then start:\n\n", c.Config)
	return printNodes(nodes)
}

type exportCommand struct {
	configFlag
	Machine   string `arg:"" help:"Name of a machine in the cluster file."`
	Directory string `arg:"" help:"Directory for the machine's files."`
}

func (c *exportCommand) Run() error {
	nodes, err := config.ExportMachine(c.Config, c.Machine, c.Directory)
	for _, node := range nodes {
		fmt.Println(node.Name)
	}
	return err
}

type keyCommand struct {
	configFlag
	Step string         `arg:"" enum:"add,use,retire" help:"One of ${enum}, in that order."`
	Kind config.KeyKind `arg:"" enum:"ticket,token" help:"One of ${enum}."`
}

func (c *keyCommand) Run() error {
	lock, err := c.lockDirectory()
	if err != nil {
		return err
	}
	defer lock.Close()
	cluster, err := config.Load(c.Config)
	if err != nil {
		return err
	}
	if err := map[string]func(config.KeyKind) error{
		"add": cluster.AddKey, "use": cluster.UseKey, "retire": cluster.RetireKeys,
	}[c.Step](c.Kind); err != nil {
		return err
	}
	fmt.Printf("Updated %s. Export it to every machine and reload every node before the next step.\n", cluster.SecretsDirectory)
	return nil
}
