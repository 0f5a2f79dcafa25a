package config

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"time"

	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/membership"
)

const (
	// defaultMemberTimeout outlasts a machine's reboot, and lets an alert fire first.
	defaultMemberTimeout    = 10 * time.Minute
	minMemberTimeoutSeconds = 5
)

// GetMemberTimeout returns the silence after which an enrolled node is removed.
func (c *Cluster) GetMemberTimeout() time.Duration {
	return cmp.Or(time.Duration(c.MemberTimeoutSeconds)*time.Second, defaultMemberTimeout)
}

// defaultViewersPerWorker leaves half of a worker's time for the viewers of a failed relay.
const defaultViewersPerWorker = 900

// GetViewersPerWorker returns ViewersPerWorker or its default.
func (c *Cluster) GetViewersPerWorker() int {
	return cmp.Or(int(c.ViewersPerWorker), defaultViewersPerWorker)
}

// IsEnrolled reports whether the node joined with a token, and so is in no cluster file.
func (n *Node) IsEnrolled() bool { return n.KeyDigest != [32]byte{} }

func formatAddress(address netip.AddrPort) string {
	if !address.IsValid() {
		return ""
	}
	return address.String()
}

// parseAddress returns the zero value for invalid text.
func parseAddress(text string) netip.AddrPort {
	if text == "" {
		return netip.AddrPort{}
	}
	address, _ := netip.ParseAddrPort(text)
	return address
}

// GetDescription returns what the roster records about n.
func (n *Node) GetDescription() membership.Description {
	described := membership.Description{
		Role: string(n.Role), Region: n.Region, Machine: n.Machine, Fingerprint: n.Fingerprint, KeyDigest: n.KeyDigest,
		ControlAddress: formatAddress(n.ControlAddress), MediaAddress: formatAddress(n.MediaAddress),
		PublicMediaAddress: formatAddress(n.GetPublicMediaAddress()), DebugAddress: formatAddress(n.DebugAddress),
		SecondMediaAddress: formatAddress(n.SecondMediaAddress), WorkerCount: n.WorkerCount, EgressMbps: n.EgressMbps,
	}
	if !n.IsEnrolled() {
		described.Name = n.Name
	}
	if n.Role == RoleGateway {
		described.URL = n.GetURL()
	}
	return described
}

// GetEnrolledName returns the name of an enrolled node.
func GetEnrolledName(role Role, id link.NodeID) string { return fmt.Sprintf("%s-%d", role, id) }

// ConvertMember returns the node that member describes.
func ConvertMember(member *membership.Member) Node {
	_, httpAddress, _ := strings.Cut(member.URL, "://")
	node := Node{
		ID: member.ID, Name: member.Name, Role: Role(member.Role), Region: member.Region, Machine: member.Machine,
		Fingerprint: member.Fingerprint, KeyDigest: member.KeyDigest,
		ControlAddress: parseAddress(member.ControlAddress), MediaAddress: parseAddress(member.MediaAddress),
		PublicMediaAddress: parseAddress(member.PublicMediaAddress), DebugAddress: parseAddress(member.DebugAddress),
		SecondMediaAddress: parseAddress(member.SecondMediaAddress),
		HTTPAddress:        parseAddress(httpAddress), WorkerCount: member.WorkerCount, EgressMbps: member.EgressMbps,
	}
	if node.Name == "" {
		node.Name = GetEnrolledName(node.Role, node.ID)
	}
	return node
}

// ValidateDescription applies the rules for a node of the cluster file.
func ValidateDescription(described *membership.Description) error {
	node := ConvertMember(&membership.Member{ID: membership.FirstEnrolledID, Description: *described})
	if described.DebugAddress != formatAddress(node.DebugAddress) ||
		described.PublicMediaAddress != formatAddress(node.PublicMediaAddress) {
		return fmt.Errorf("debug_address is %.60q and public_media_address %.60q, expected an IP address and a port in each",
			described.DebugAddress, described.PublicMediaAddress)
	}
	if described.SecondMediaAddress != formatAddress(node.SecondMediaAddress) {
		return fmt.Errorf("second_media_address is %.60q, expected an IP address and a port", described.SecondMediaAddress)
	}
	return node.validate("", firstUses{})
}

// ValidateEnrolledNode is ValidateDescription for a node that asks to enrol.
func ValidateEnrolledNode(described *membership.Description) error {
	if role := Role(described.Role); role != RoleRelay && role != RoleCore {
		return newFieldError("role", role, "only a relay or a core can enrol")
	}
	return ValidateDescription(described)
}

// MergeRoster returns c with the active members of roster that it lacks, the oldest first, but without the fixed ones that
// admitsFixedNode denies. It omits the nodes of c whose certificates roster has revoked, except self. A node of c that has registered
// another public media address gets both of its own media addresses.
func (c *Cluster) MergeRoster(roster *membership.Roster, self link.NodeID, admitsFixedNode func(link.NodeID) bool) *Cluster {
	merged, indexes := c.Clone(), make(map[link.NodeID]int, len(c.Nodes))
	merged.Nodes = slices.DeleteFunc(merged.Nodes, func(n Node) bool { return n.ID != self && roster.IsCertificateRevoked(n.Fingerprint) })
	for index := range merged.Nodes {
		indexes[merged.Nodes[index].ID] = index
	}
	var added []*membership.Member
	for position := range roster.Members {
		member := &roster.Members[position]
		switch index, isListed := indexes[member.ID]; {
		case member.Status != membership.StatusActive:
		case isListed:
			node, public := &merged.Nodes[index], parseAddress(member.PublicMediaAddress)
			if node.Fingerprint == member.Fingerprint && node.Role == Role(member.Role) && node.GetPublicMediaAddress() != public {
				node.MediaAddress, node.PublicMediaAddress = parseAddress(member.MediaAddress), public
			}
		case member.IsEnrolled() || admitsFixedNode(member.ID):
			added = append(added, member)
		}
	}
	slices.SortStableFunc(added, func(a, b *membership.Member) int { return cmp.Compare(a.FirstRevision, b.FirstRevision) })
	merged.Nodes = slices.Grow(merged.Nodes, len(added))
	for _, member := range added {
		merged.Nodes = append(merged.Nodes, ConvertMember(member))
	}
	return merged
}
