package config

import (
	"errors"
	"fmt"
	"io/fs"
	"reflect"
	"strings"

	"github.com/goccy/go-yaml"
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
		settings["public_url"] = formatSetting(publicURLs)
	case RoleFloor:
		settings["has_predecessor"] = formatSetting(successors)
	default:
	}
	return settings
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

// GetTicketKeyIDs returns the IDs of the ticket keys, the sealing one first.
func (s *Secrets) GetTicketKeyIDs() string {
	if s.Tickets == nil {
		return ""
	}
	return fmt.Sprintf("%x", s.Tickets.GetKeyIDs())
}

// LoadSharedKeys returns those of the ticket keys and token keys that the secrets directory has.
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
	return secrets, nil
}
