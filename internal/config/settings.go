package config

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
)

// Digests identify the configuration that all nodes should share. Those of keys are empty without such keys.
type Digests struct{ ClusterFile, TicketKeys, TokenKeys string }

// GetDigest covers the settings that all copies of the cluster file share. The nodes themselves come from the directory.
func (c *Cluster) GetDigest() string {
	digest := crc32.NewIEEE()
	for index := range c.Nodes {
		if node := &c.Nodes[index]; node.PublicURL != "" || node.HasPredecessor {
			fmt.Fprintln(digest, node.ID, node.Fingerprint, node.PublicURL, node.HasPredecessor)
		}
	}
	fmt.Fprintln(digest, c.RetentionDays, c.MemberTimeoutSeconds, c.ViewersPerWorker, c.AssetBaseURL, c.Floor, c.Tokens, c.RecordingBucket)
	return fmt.Sprintf("%08x", digest.Sum32())
}

// GetTicketKeyDigest returns the IDs of the ticket keys, the sealing one first.
func (s *Secrets) GetTicketKeyDigest() string {
	if s.Tickets == nil {
		return ""
	}
	return fmt.Sprintf("%x", s.Tickets.GetKeyIDs())
}

// LoadDigests returns what a gateway reports once it has loaded c and its secrets.
func (c *Cluster) LoadDigests() (digests Digests, err error) {
	var secrets Secrets
	secrets.Tickets, err = loadTicketSealer(c.getSecretPath(ticketKeyFile))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return digests, err
	}
	secrets.TokenKeys, secrets.ForeignTokenKeys, err = c.loadTokenKeys()
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return digests, err
	}
	return Digests{c.GetDigest(), secrets.GetTicketKeyDigest(), secrets.GetTokenKeyDigest()}, nil
}
