package config

import (
	"crypto/sha256"
	"crypto/tls"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"path/filepath"
	"reflect"
	"slices"
	"strings"

	"github.com/goccy/go-yaml"

	"zuhra.academy/classroom/internal/link"
)

// Settings maps the name of each setting that a node uses to its value as text, which is never empty. Status compares them, and so
// names the nodes that a change has yet to reach.
type Settings map[string]string

// GetSettings returns the settings that a node with role uses. The tag `roles` of a field of Cluster lists the roles that use
// the field. Without the tag, only gateways do.
func (c *Cluster) GetSettings(role Role) Settings {
	settings := Settings{}
	for field, value := range reflect.ValueOf(c).Elem().Fields() {
		roles, hasTag := field.Tag.Lookup("roles")
		if strings.Contains(roles, string(role)) || !hasTag && role == RoleGateway {
			name, _, _ := strings.Cut(field.Tag.Get("yaml"), ",")
			settings[name] = formatSetting(value.Interface())
		}
	}
	var publicURLs, successors []string
	for index := range c.Nodes {
		if node := &c.Nodes[index]; node.PublicURL != "" {
			publicURLs = append(publicURLs, node.PublicURL)
		} else if node.HasPredecessor {
			successors = append(successors, node.Name+" on "+node.Machine)
		}
	}
	switch role {
	case RoleGateway:
		settings["public_url"], settings["nodes"] = formatSetting(publicURLs), c.describeCertificates()
	case RoleFloor:
		settings["has_predecessor"] = formatSetting(successors)
	default:
	}
	return settings
}

// describeCertificates identifies the set of nodes that the file admits.
func (c *Cluster) describeCertificates() string {
	var sum uint32
	for index := range c.Nodes {
		sum += crc32.ChecksumIEEE(c.Nodes[index].Fingerprint[:])
	}
	return fmt.Sprintf("%08x (%d entries)", sum, len(c.Nodes))
}

// FindFixedDifference returns a field that differs from running and that a node with role applies only at its start, or "". The tag
// `restart` of a field of Cluster lists those roles. Without the tag, every role needs a restart.
func (c *Cluster) FindFixedDifference(running *Cluster, role Role) string {
	for field, value := range reflect.ValueOf(c).Elem().Fields() {
		roles, hasTag := field.Tag.Lookup("restart")
		if (!hasTag || strings.Contains(roles, string(role))) &&
			!reflect.DeepEqual(value.Interface(), reflect.ValueOf(running).Elem().FieldByIndex(field.Index).Interface()) {
			name, _, _ := strings.Cut(field.Tag.Get("yaml"), ",")
			return name
		}
	}
	return ""
}

// formatSetting returns value in YAML's flow style.
func formatSetting(value any) string {
	if reflect.ValueOf(value).IsZero() {
		return "unset"
	}
	// Every field of Cluster has an encoding, or Save would fail.
	encoded, _ := yaml.MarshalWithOptions(value, yaml.Flow(true))
	return strings.TrimSpace(string(encoded))
}

// GetTicketKeyIDs returns the IDs of the ticket keys, the sealing one first, and their digest. Two successors of one key have the same ID.
func (s *Secrets) GetTicketKeyIDs() string {
	if s.Tickets == nil {
		return ""
	}
	return fmt.Sprintf("%x (digest %s)", s.Tickets.GetKeyIDs(), computeDigest(s.Tickets.EncodeKeys(false).Keys))
}

// LoadSharedKeys returns those of the ticket keys, token keys and webhook keys that the secrets directory has.
func (c *Cluster) LoadSharedKeys() (secrets *Secrets, err error) {
	secrets = &Secrets{}
	secrets.Tickets, err = loadTicketSealer(c.getSecretPath(ticketKeyFile))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	secrets.TokenKeys, secrets.ForeignTokenKeys, err = c.loadTokenKeys()
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	secrets.WebhookKeys, err = c.loadWebhookKeys()
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	return secrets, nil
}

// LoadPublicCertificateDigest returns GetCertificateDigest of the tls_certificate of the node id. It is empty unless the secrets
// directory has a valid one.
func (c *Cluster) LoadPublicCertificateDigest(id link.NodeID) string {
	node := c.GetNode(id)
	if node == nil || node.TLSCertificate == "" || filepath.IsAbs(node.TLSCertificate) {
		return ""
	}
	certificate, err := loadKeyPair(c.getSecretPath(node.TLSCertificate), c.getSecretPath(node.TLSKey))
	if err != nil {
		return ""
	}
	return GetCertificateDigest(certificate)
}

// GetCertificateDigest identifies the chain of certificate. It is empty for nil.
func GetCertificateDigest(certificate *tls.Certificate) string {
	if certificate == nil {
		return ""
	}
	return computeDigest(certificate.Certificate)
}

// GetWebhookKeyDigest identifies keys. It is empty without any.
func GetWebhookKeyDigest(keys [][]byte) string { return computeDigest(keys) }

// computeDigest reveals nothing about parts that are secret keys.
func computeDigest(parts [][]byte) string {
	if len(parts) == 0 {
		return ""
	}
	return fmt.Sprintf("%.4x", sha256.Sum256(slices.Concat(parts...)))
}
