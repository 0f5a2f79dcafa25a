package node

import (
	"net/netip"
	"sync"

	"zuhra.academy/classroom/internal/config"
	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/link"
)

// addressPort, like queryPort, is above the highest worker index.
const addressPort = 251

// addressRequest asks a core for its mediaAddresses.
const addressRequest = "?"

// mediaAddresses holds config.Node.MediaAddress and PublicMediaAddress.
type mediaAddresses struct {
	Internal netip.AddrPort `cbor:"420,keyasint"`
	Public   netip.AddrPort `cbor:"421,keyasint"`
}

func getMediaAddresses(node *config.Node) mediaAddresses {
	return mediaAddresses{node.MediaAddress, node.GetPublicMediaAddress()}
}

// addressCorrection records that a core answered with bound while this node's settings had assumed.
type addressCorrection struct{ assumed, bound mediaAddresses }

// addressCorrections finds a core that has missed or refused a new address, also while no gateway passes on its registration.
type addressCorrections struct {
	mutex  sync.Mutex
	byCore map[link.NodeID]addressCorrection
}

// addAnswer reports whether bound differs from the addresses that core has in the current settings.
func (c *addressCorrections) addAnswer(core *config.Node, bound mediaAddresses) (hasChanged bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	assumed := getMediaAddresses(core)
	if assumed == bound {
		return false
	}
	if previous := c.byCore[core.ID]; previous.bound == assumed {
		assumed = previous.assumed
	}
	if c.byCore == nil {
		c.byCore = map[link.NodeID]addressCorrection{}
	}
	c.byCore[core.ID] = addressCorrection{assumed, bound}
	return true
}

// applyTo corrects nodes, except those for which the cluster file or the directory has newer addresses.
func (c *addressCorrections) applyTo(nodes map[link.NodeID]*config.Node) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for id, correction := range c.byCore {
		if core := nodes[id]; core != nil && getMediaAddresses(core) == correction.assumed {
			core.MediaAddress, core.PublicMediaAddress = correction.bound.Internal, correction.bound.Public
		} else {
			delete(c.byCore, id)
		}
	}
}

// requestAddresses accompanies each dial of peer. An enrolled node's address is part of its enrolment.
func (p *process) requestAddresses(peer *config.Node) {
	if peer.Role == config.RoleCore && !peer.IsEnrolled() {
		p.mesh.GetPort(addressPort).Send(link.Address{Node: peer.ID, Port: addressPort}, []byte(addressRequest))
	}
}

func (p *process) handleAddressMessage(from link.Address, _ uint8, message []byte) bool {
	current := p.settings.Load()
	if own := current.file.GetNode(p.self.ID); string(message) == addressRequest && own != nil {
		// A reload binds the file's address before it takes effect.
		p.mesh.GetPort(addressPort).Send(from, floor.EncodeBody(getMediaAddresses(own)))
		return true
	}
	var bound mediaAddresses
	sender := current.nodes[from.Node]
	if sender == nil || sender.Role != config.RoleCore || sender.IsEnrolled() ||
		floor.DecodeBody(message, &bound) != nil || !bound.Internal.IsValid() || !bound.Public.IsValid() {
		return false
	}
	if p.addressCorrections.addAnswer(sender, bound) {
		sendSignal(p.members.Changes)
	}
	return true
}
