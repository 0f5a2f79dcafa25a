package cluster

import (
	"crypto/rand"
	"encoding/base64"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
)

// distributeConfig gives each node its copy of the cluster file, and only the secrets that `classroom export` writes for its machine.
func (c *Cluster) distributeConfig() error {
	isExported := map[string]bool{}
	for _, node := range c.Nodes {
		exportDirectory := filepath.Join(c.directory, "export", node.Machine)
		if !isExported[node.Machine] {
			if _, err := runCommand("", c.binary, "export", "--config", c.path, node.Machine, exportDirectory); err != nil {
				return err
			}
			isExported[node.Machine] = true
		}
		if err := c.writeNodeConfig(node, filepath.Join(exportDirectory, "secrets"), c.getPath(node, ".yaml")); err != nil {
			return err
		}
	}
	return nil
}

// RotateTicketKey runs one step of `classroom key`, distributes the result, and reloads the running nodes.
func (c *Cluster) RotateTicketKey(step string) error {
	if _, err := runCommand("", c.binary, "key", "--config", c.path, step, "ticket"); err != nil {
		return err
	}
	return errors.Join(c.distributeConfig(), c.SignalNodes(syscall.SIGHUP, c.Nodes))
}

// EnableWebhooks sets webhook_url to url before the nodes start, and returns the new secret.
func (c *Cluster) EnableWebhooks(url string) (secret string, err error) {
	content, err := os.ReadFile(c.path)
	if err != nil {
		return "", err
	}
	secret = "whsec_" + base64.StdEncoding.EncodeToString([]byte(rand.Text()))
	return secret, errors.Join(os.WriteFile(c.path, fmt.Appendf(content, "webhook_url: %s\n", url), 0o600),
		os.WriteFile(filepath.Join(c.SecretsDirectory, "webhook.key"), []byte(secret), 0o600), c.distributeConfig())
}
