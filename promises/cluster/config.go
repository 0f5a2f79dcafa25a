package cluster

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"strings"

	"github.com/goccy/go-yaml"
)

// Node is a node's entry in the cluster file.
type Node struct {
	ID           Host   `yaml:"id"`
	Name         string `yaml:"name"`
	Role         string `yaml:"role"`
	Region       string `yaml:"region"`
	Machine      string `yaml:"machine"`
	HTTPAddress  string `yaml:"http_address"`
	DebugAddress string `yaml:"debug_address"`
	PlainHTTP    bool   `yaml:"plain_http"`
}

// Config is the part of a cluster file that the check reads.
type Config struct {
	SecretsDirectory string `yaml:"secrets_directory"`
	Nodes            []Node `yaml:"nodes"`
	path             string
}

// ReadConfig loads the cluster file at path.
func ReadConfig(path string) (*Config, error) {
	config := &Config{path: path}
	if err := readYAML(path, config); err != nil {
		return nil, err
	}
	if !filepath.IsAbs(config.SecretsDirectory) {
		config.SecretsDirectory = filepath.Join(filepath.Dir(path), config.SecretsDirectory)
	}
	return config, nil
}

// ListGatewayURLs returns the URL of each gateway, in the order of the cluster file.
func (c *Config) ListGatewayURLs() (urls []string) {
	for _, node := range c.SelectNodes("gateway") {
		scheme := "https://"
		if address, err := netip.ParseAddrPort(node.HTTPAddress); node.PlainHTTP || err == nil && address.Addr().IsLoopback() {
			scheme = "http://"
		}
		urls = append(urls, scheme+node.HTTPAddress)
	}
	return urls
}

// NewTransport returns a transport that verifies each gateway's cluster certificate, whose only name is node-ID.
func (c *Config) NewTransport() (*http.Transport, error) {
	authority, err := os.ReadFile(filepath.Join(c.SecretsDirectory, "ca.crt"))
	if err != nil {
		return nil, err
	}
	roots, serverNames := x509.NewCertPool(), map[string]string{}
	roots.AppendCertsFromPEM(authority)
	for _, node := range c.SelectNodes("gateway") {
		serverNames[node.HTTPAddress] = fmt.Sprintf("node-%d", node.ID)
	}
	dialTLS := func(ctx context.Context, network, address string) (net.Conn, error) {
		dialer := tls.Dialer{Config: &tls.Config{RootCAs: roots, ServerName: serverNames[address]}}
		return dialer.DialContext(ctx, network, address)
	}
	return &http.Transport{DialTLSContext: dialTLS, DisableKeepAlives: true}, nil
}

// SelectNodes returns the nodes whose role or region is roleOrRegion.
func (c *Config) SelectNodes(roleOrRegion string) (nodes []Node) {
	for _, node := range c.Nodes {
		if node.Role == roleOrRegion || node.Region == roleOrRegion {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// SignAdminToken returns an admin token from `classroom token`.
func (c *Config) SignAdminToken(binary string) (string, error) {
	return runCommand("", binary, "token", "--config", c.path, "--role", "admin", "--user", "promises")
}

// assignAddresses gives each node of the cluster file at path the address of its own namespace.
func assignAddresses(path string) error {
	return copyYAML(path, path, func(file map[string]any) {
		for _, entry := range file["nodes"].([]any) {
			fields := entry.(map[string]any)
			for _, service := range []string{"control", "media", "http", "webrtc", "debug"} {
				address, hasService := fields[service+"_address"].(string)
				if !hasService {
					continue
				}
				port := address[strings.LastIndex(address, ":"):]
				fields[service+"_address"] = FormatAddress(Host(fields["id"].(uint64))) + port
				if service == "media" {
					// Each group of clients dials another address.
					fields["media_listen_address"] = "0.0.0.0" + port
				}
			}
		}
	})
}

// writeNodeConfig writes the copy of the cluster file for owner to path.
func (c *Config) writeNodeConfig(owner Node, secretsDirectory, path string) error {
	return copyYAML(c.path, path, func(file map[string]any) {
		file["data_directory"], file["secrets_directory"] = owner.Name+dataSuffix, secretsDirectory
	})
}

// copyYAML writes the file at sourcePath to destinationPath, after change has modified it.
func copyYAML(sourcePath, destinationPath string, change func(file map[string]any)) error {
	var file map[string]any
	if err := readYAML(sourcePath, &file); err != nil {
		return err
	}
	change(file)
	content, err := yaml.Marshal(file)
	if err != nil {
		return err
	}
	return os.WriteFile(destinationPath, content, 0o600)
}

func readYAML(path string, value any) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	return yaml.Unmarshal(content, value)
}

// runCommand runs a program with input on its standard input, and returns its standard output.
func runCommand(input, program string, arguments ...string) (string, error) {
	var standardError strings.Builder
	command := exec.Command(program, arguments...)
	command.Stdin, command.Stderr = strings.NewReader(input), &standardError
	output, err := command.Output()
	if err != nil {
		return "", fmt.Errorf("%s: %w: %s", command, err, standardError.String())
	}
	return strings.TrimSpace(string(output)), nil
}
