package transport

import (
	"encoding/binary"
	"net/netip"
	"slices"

	"github.com/pion/stun/v4"

	"zuhra.academy/classroom/internal/transport/admission"
	"zuhra.academy/classroom/internal/transport/udp"
)

// attrClientPrefix holds admission.GetPrefix of the address from which a client has connected to a gateway's TURN server. Without it,
// a relay would take all those clients for one site that shares a line. The gateway appends it after the request's signature.
const attrClientPrefix stun.AttrType = 0xC5A4

const (
	stunHeaderSize, attributeHeaderSize, clientPrefixSize = 20, 4, 4
	// clientPrefixHeader is the attribute's type and length.
	clientPrefixHeader = uint32(attrClientPrefix)<<16 | clientPrefixSize
)

// AppendClientPrefix returns a copy of packet with the prefix of client if packet is a STUN message, and otherwise packet itself.
func AppendClientPrefix(packet []byte, client netip.Addr) []byte {
	if classifyPacket(packet) != packetSTUN || len(packet) < stunHeaderSize {
		return packet
	}
	packet = binary.BigEndian.AppendUint32(slices.Clip(packet), clientPrefixHeader)
	packet = binary.BigEndian.AppendUint32(packet, admission.GetPrefix(client))
	binary.BigEndian.PutUint16(packet[2:], uint16(len(packet)-stunHeaderSize))
	return packet
}

// readClientPrefix returns the prefix that a gateway has appended to a STUN request, or 0. It reads the last bytes, because the client
// chooses all others, and because the decoder skips what follows the signature.
func (s *Server) readClientPrefix(request *udp.Packet) uint32 {
	last := request.Payload[len(request.Payload)-attributeHeaderSize-clientPrefixSize:]
	if binary.BigEndian.Uint32(last) != clientPrefixHeader || s.config.IsGateway == nil || !s.config.IsGateway(request.Remote.Addr()) {
		return 0
	}
	return binary.BigEndian.Uint32(last[attributeHeaderSize:])
}
