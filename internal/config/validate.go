package config

import (
	"cmp"
	"fmt"
	"net/netip"
	"net/url"
	"path/filepath"
	"regexp"
	"slices"

	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/link"
)

// originPattern admits only what a Content-Security-Policy can name as a source.
var originPattern = regexp.MustCompile(`(?i)^https?://[a-z0-9.-]+(:[0-9]+)?/?$`)

// baseURLPattern also admits a path that needs no escaping in that policy or in HTML.
var baseURLPattern = regexp.MustCompile(`(?i)^https?://[a-z0-9.-]+(:[0-9]+)?(/[a-z0-9._~-]+)*/?$`)

// Worker and shard indexes are mesh ports, which have eight bits.
const (
	maxWorkerCount = 128
	maxShardCount  = 128
)

// namePattern keeps names usable as file names and metric labels, and distinct from node IDs.
var namePattern = regexp.MustCompile(`^[A-Za-z][A-Za-z0-9._-]{0,62}$`)

var roles = []Role{RoleGateway, RoleFloor, RoleCore, RoleRelay, RoleRecorder}

// fieldError names an invalid field by its YAML path.
type fieldError struct{ path, value, problem string }

func newFieldError(path string, value any, format string, arguments ...any) error {
	return &fieldError{path: path, value: fmt.Sprint(value), problem: fmt.Sprintf(format, arguments...)}
}

func (e *fieldError) Error() string {
	if e.value == "" {
		return fmt.Sprintf("%s: %s", e.path, e.problem)
	}
	return fmt.Sprintf("%s is %q: %s", e.path, e.value, e.problem)
}

// Validate returns an error that names the first invalid field and its value.
func (c *Cluster) Validate() error {
	if c.SecretsDirectory == "" {
		return newFieldError("secrets_directory", "", "the field is required")
	}
	if c.DataDirectory == "" {
		return newFieldError("data_directory", "", "the field is required")
	}
	if err := c.RecordingBucket.validateFields("recording_bucket."); err != nil {
		return err
	}
	if err := cmp.Or(validateProvider(c.Tokens), validateWebhookURL(c.WebhookURL), c.validateAddressDatabases()); err != nil {
		return err
	}
	// firstUses maps each value that must be unique to the path of the field that has it.
	firstUses := make(map[string]string)
	for index := range c.Nodes {
		if err := c.Nodes[index].validate(fmt.Sprintf("nodes[%d].", index), firstUses); err != nil {
			return err
		}
	}
	for _, role := range roles {
		if len(c.GetNodes(role)) == 0 && role != RoleRecorder {
			return newFieldError("nodes", "", "expected at least one node with role %s", role)
		}
	}
	if count := len(c.Floor.Shards); count == 0 || count > maxShardCount {
		return newFieldError("floor.shards", "", "has %d shards, expected 1 to %d", count, maxShardCount)
	}
	for index, replicas := range c.Floor.Shards {
		if err := c.validateGroup(fmt.Sprintf("floor.shards[%d]", index), replicas); err != nil {
			return err
		}
	}
	if c.AssetBaseURL != "" && !baseURLPattern.MatchString(c.AssetBaseURL) {
		return newFieldError("asset_base_url", c.AssetBaseURL, "expected a URL such as https://cdn.example.org/classroom/")
	}
	if err := cmp.Or(c.validateEmbedding(), c.validateTURN()); err != nil {
		return err
	}
	if c.MemberTimeoutSeconds != 0 && c.MemberTimeoutSeconds < minMemberTimeoutSeconds {
		return newFieldError("member_timeout_seconds", c.MemberTimeoutSeconds, "expected at least %d", minMemberTimeoutSeconds)
	}
	if c.RetentionDays < 0 {
		return newFieldError("retention_days", c.RetentionDays, "expected a positive number, or 0 to keep ended classes")
	}
	return c.validateGroup("floor.directory", c.Floor.Directory)
}

func (c *Cluster) validateAddressDatabases() error {
	if index := slices.IndexFunc(c.AddressDatabases, func(path string) bool { return !filepath.IsAbs(path) }); index >= 0 {
		return newFieldError("address_databases", c.AddressDatabases[index], "expected an absolute path on the gateways' machines")
	}
	return nil
}

func validateProvider(provider auth.Provider) error {
	if provider == (auth.Provider{}) {
		return nil
	}
	if provider.Audience == "" {
		return newFieldError("tokens.audience", "", "the field is required, to refuse the provider's tokens for other services")
	}
	if provider.KeySetURL == "" {
		return nil
	}
	location, err := url.Parse(provider.KeySetURL)
	if err != nil || location.Host == "" {
		return newFieldError("tokens.jwks_url", provider.KeySetURL, "expected an https URL")
	}
	if host, _ := netip.ParseAddr(location.Hostname()); location.Scheme != "https" && (location.Scheme != "http" || !host.IsLoopback()) {
		return newFieldError("tokens.jwks_url", provider.KeySetURL,
			"expected an https URL, because whoever can alter the keys can sign tokens")
	}
	return nil
}

func (c *Cluster) validateGroup(path string, replicas []link.NodeID) error {
	if len(replicas) == 0 {
		return newFieldError(path, "", "expected the IDs of one or more floor nodes")
	}
	for index, id := range replicas {
		elementPath := fmt.Sprintf("%s[%d]", path, index)
		if node := c.GetNode(id); node == nil || node.Role != RoleFloor {
			return newFieldError(elementPath, id, "expected the ID of a node with role floor")
		}
		if slices.Index(replicas, id) != index {
			return newFieldError(elementPath, id, "the group already lists this node")
		}
	}
	return nil
}

// firstUses maps each value that must be unique, within its namespace, to the path of the field that has it.
type firstUses map[string]string

func (u firstUses) requireUnique(namespace, path string, value any) error {
	key := fmt.Sprint(namespace, " ", value)
	if firstUse, exists := u[key]; exists {
		return newFieldError(path, value, "duplicates %s", firstUse)
	}
	u[key] = path
	return nil
}

func (n *Node) validate(prefix string, uses firstUses) error {
	return cmp.Or(
		n.validateIdentity(prefix), n.validateRoleOptions(prefix),
		uses.requireUnique("id", prefix+"id", n.ID), uses.requireUnique("name", prefix+"name", n.Name), n.validateAddresses(prefix, uses),
	)
}

func (n *Node) validateIdentity(prefix string) error {
	if n.ID == 0 {
		return newFieldError(prefix+"id", n.ID, "expected 1 to 65535")
	}
	for _, field := range [][2]string{{"name", n.Name}, {"region", n.Region}, {"machine", n.Machine}} {
		if !namePattern.MatchString(field[1]) {
			return newFieldError(prefix+field[0], field[1], "expected a letter followed by at most 62 letters, digits, '.', '_' or '-'")
		}
	}
	if !slices.Contains(roles, n.Role) {
		return newFieldError(prefix+"role", n.Role, "expected one of %v", roles)
	}
	if n.Fingerprint == (auth.Fingerprint{}) {
		return newFieldError(prefix+"fingerprint", "", "the field is required")
	}
	return nil
}

func (n *Node) validateRoleOptions(prefix string) error {
	if n.WorkerCount != 0 && n.Role != RoleRelay {
		return newFieldError(prefix+"worker_count", n.WorkerCount, "the field does not apply to role %s", n.Role)
	}
	if n.WorkerCount < 0 || n.WorkerCount > maxWorkerCount {
		return newFieldError(prefix+"worker_count", n.WorkerCount, "expected 1 to %d", maxWorkerCount)
	}
	switch {
	case n.Role != RoleGateway && (n.TLSCertificate != "" || n.TLSKey != "" || n.PlainHTTP || n.PublicURL != ""):
		return newFieldError(prefix+"role", n.Role, "tls_certificate, tls_key, plain_http and public_url apply only to role gateway")
	case (n.TLSCertificate == "") != (n.TLSKey == ""):
		return newFieldError(prefix+"tls_key", n.TLSKey, "expected both or neither of tls_certificate and tls_key")
	case n.PlainHTTP && n.TLSCertificate != "":
		return newFieldError(prefix+"plain_http", n.PlainHTTP, "contradicts tls_certificate")
	case n.PublicURL != "" && !originPattern.MatchString(n.PublicURL):
		return newFieldError(prefix+"public_url", n.PublicURL, "expected an origin such as https://west.class.example.org")
	}
	return nil
}

func (n *Node) validateAddresses(prefix string, uses firstUses) error {
	hasMedia, hasHTTP := n.Role == RoleCore || n.Role == RoleRelay, n.Role == RoleGateway
	for _, field := range []struct {
		name              string
		address           netip.AddrPort
		applies, required bool
		// namespace is set for addresses that others dial, which must be specific and unique.
		namespace string
	}{
		{"control_address", n.ControlAddress, true, true, "tcp"},
		{"control_listen_address", n.ControlListenAddress, true, false, ""},
		{"media_address", n.MediaAddress, hasMedia, hasMedia, "udp"},
		{"media_listen_address", n.MediaListenAddress, hasMedia, false, ""},
		{"public_media_address", n.PublicMediaAddress, hasMedia, false, "public udp"},
		{"second_media_address", n.SecondMediaAddress, hasMedia, false, "public udp"},
		{"http_address", n.HTTPAddress, hasHTTP, hasHTTP, "tcp"},
		{"http_listen_address", n.HTTPListenAddress, hasHTTP, false, ""},
		{"second_http_address", n.SecondHTTPAddress, hasHTTP, false, "tcp"},
		{"webrtc_address", n.WebRTCAddress, hasHTTP, n.WebRTCListenAddress.IsValid() || n.SecondWebRTCAddress.IsValid(), "public udp"},
		{"second_webrtc_address", n.SecondWebRTCAddress, hasHTTP, false, "public udp"},
		{"webrtc_listen_address", n.WebRTCListenAddress, hasHTTP, false, ""},
		{"debug_address", n.DebugAddress, true, false, ""},
	} {
		path := prefix + field.name
		switch {
		case !field.address.IsValid():
			if field.required {
				return newFieldError(path, "", "the field is required for role %s", n.Role)
			}
		case !field.applies:
			return newFieldError(path, field.address, "the field does not apply to role %s", n.Role)
		case field.address.Port() == 0:
			return newFieldError(path, field.address, "expected a port from 1 to 65535")
		case field.namespace == "":
		case field.address.Addr().IsUnspecified():
			return newFieldError(path, field.address,
				"others dial this address, so it cannot be a wildcard; put the wildcard in the listen address")
		default:
			if err := uses.requireUnique(field.namespace, path, field.address); err != nil {
				return err
			}
		}
	}
	return nil
}
