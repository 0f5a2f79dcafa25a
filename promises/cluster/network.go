package cluster

import (
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
)

// Host is one end of a link: a node's ID, or one of the groups of clients below.
//
// Host S dials node D at 127.0.S.D, and a route makes that the source address too. A packet's address therefore names its link,
// and the position of the listening port its direction, although all processes share one loopback interface.
type Host uint8

// Groups of clients.
const (
	CleanClients Host = 0
	LossyClients Host = 100
	// FirstTeachers + i is the host of the teachers in Regions[i].
	FirstTeachers Host = 101
	// Members is the host of the enrolled relays, in the connections that they dial.
	Members Host = 110
)

const (
	listeningPorts = "7000-7999"
	// lossPercent is the independent loss of LossyClients in each direction.
	lossPercent = 20
)

// Cut drops every packet from one host to another.
type Cut struct{ From, To Host }

// FormatAddressPrefix returns the first three bytes of the addresses at which dialer reaches the nodes.
func FormatAddressPrefix(dialer Host) string { return fmt.Sprintf("127.0.%d.", dialer) }

func formatLinkAddress(dialer, listener Host) string {
	return fmt.Sprintf("%s%d", FormatAddressPrefix(dialer), listener)
}

// ListHosts returns every node and every group of clients.
func (c *Cluster) ListHosts() []Host {
	hosts := []Host{CleanClients, LossyClients, Members}
	for index := range Regions {
		hosts = append(hosts, FirstTeachers+Host(index))
	}
	return append(hosts, ListIDs(c.Nodes)...)
}

// ListIDs returns the ID of each of nodes.
func ListIDs(nodes []Node) (ids []Host) {
	for _, node := range nodes {
		ids = append(ids, node.ID)
	}
	return ids
}

// configureNetwork adds the route of every link. It refuses a namespace that is in use, because SetCuts replaces the firewall.
func (c *Cluster) configureNetwork() error {
	interfaces, err := net.Interfaces()
	if err != nil {
		return err
	}
	for _, networkInterface := range interfaces {
		if networkInterface.Flags&net.FlagUp != 0 {
			return fmt.Errorf("interface %s is up: expected a new namespace from `unshare --net --map-root-user`", networkInterface.Name)
		}
	}
	var script strings.Builder
	script.WriteString("link set lo up\n")
	for _, dialer := range c.ListHosts() {
		for _, node := range c.Nodes {
			fmt.Fprintf(&script, "route replace local %s dev lo src %[1]s table local\n", formatLinkAddress(dialer, node.ID))
		}
	}
	if _, err := runCommand(script.String(), "ip", "-batch", "-"); err != nil {
		return err
	}
	return errors.Join(c.startDelayDevice(), c.SetCuts(nil))
}

// SetCuts atomically replaces the set of cut links.
func (c *Cluster) SetCuts(cuts []Cut) error {
	var script strings.Builder
	script.WriteString("flush ruleset\ntable ip promises {\nchain input {\ntype filter hook input priority 0\n")
	fmt.Fprintf(&script, "ip daddr %s0/24 numgen random mod 100 < %d drop\n", FormatAddressPrefix(LossyClients), lossPercent)
	if len(cuts) > 0 {
		var forward, backward []string
		for _, cut := range slices.Concat(cuts, c.listMemberCuts(cuts)) {
			forward, backward = append(forward, formatLinkAddress(cut.From, cut.To)), append(backward, formatLinkAddress(cut.To, cut.From))
		}
		const rule = "ip daddr { %s } meta l4proto { tcp, udp } th %s " + listeningPorts + " drop\n"
		fmt.Fprintf(&script, rule, strings.Join(forward, ", "), "dport")
		fmt.Fprintf(&script, rule, strings.Join(backward, ", "), "sport")
	}
	var delayed []string
	for link := range c.mapDelays() {
		delayed = append(delayed, formatLinkAddress(link.dialer, link.listener))
	}
	script.WriteString("}\nchain output {\ntype route hook output priority 0\n")
	fmt.Fprintf(&script, "ip daddr { %s } meta mark set %d\n}\n}\n", strings.Join(delayed, ", "), delayMark)
	_, err := runCommand(script.String(), "nft", "--file", "-")
	return err
}

// listMemberCuts cuts Members from each node as cuts does all other nodes of their region, so that they bridge no partition.
func (c *Cluster) listMemberCuts(cuts []Cut) (added []Cut) {
	region := ListIDs(c.SelectNodes(c.memberRegion))
	for _, peer := range ListIDs(c.Nodes) {
		for _, getCut := range []func(Host) Cut{
			func(host Host) Cut { return Cut{From: host, To: peer} }, func(host Host) Cut { return Cut{From: peer, To: host} },
		} {
			if !slices.ContainsFunc(region, func(host Host) bool { return host != peer && !slices.Contains(cuts, getCut(host)) }) {
				added = append(added, getCut(Members))
			}
		}
	}
	return added
}
