package config

import (
	"encoding/pem"
	"slices"

	"zuhra.academy/classroom/internal/auth"
)

// needsTicketSigningKey reports whether one of nodes issues or renews teachers' tickets.
func needsTicketSigningKey(nodes []Node) bool {
	return slices.ContainsFunc(nodes, func(n Node) bool { return n.Role == RoleGateway || n.Role == RoleCore })
}

// encodeRelayKeyFile returns the content of ticketKeyFile with each key replaced by its relay key.
func (c *Cluster) encodeRelayKeyFile() (content []byte, err error) {
	blocks, err := readPEMBlocks(c.getSecretPath(ticketKeyFile), pemTicketKey)
	if err != nil {
		return nil, err
	}
	sealer, err := auth.NewTicketSealer(getBlockContents(blocks)...)
	if err != nil {
		return nil, err
	}
	for index, key := range sealer.EncodeKeys(false).Keys {
		blocks[index].Bytes = key
		delete(blocks[index].Headers, proofKeyHeader)
		content = append(content, pem.EncodeToMemory(blocks[index])...)
	}
	return content, nil
}
