package config

import (
	"encoding/base64"
	"fmt"
	"net/url"
	"strings"
)

const (
	// webhookKeyFile has one secret on each line, so that a rotation can overlap two.
	webhookKeyFile      = "webhook.key"
	webhookSecretPrefix = "whsec_"
	// Standard Webhooks specifies these sizes of a key.
	minWebhookKeySize, maxWebhookKeySize = 24, 64
)

func validateWebhookURL(text string) error {
	parsed, err := url.Parse(text)
	if text != "" && (err != nil || parsed.Scheme != "https" && parsed.Scheme != "http" || parsed.Hostname() == "") {
		return newFieldError("webhook_url", text, "expected a URL such as https://academy.example/classroom-events")
	}
	return nil
}

// parseWebhookKeys names no secret in its error.
func parseWebhookKeys(text string) (keys [][]byte, err error) {
	for index, secret := range strings.Fields(text) {
		encoded, hasPrefix := strings.CutPrefix(secret, webhookSecretPrefix)
		key, err := base64.StdEncoding.DecodeString(encoded)
		if !hasPrefix || err != nil || len(key) < minWebhookKeySize || len(key) > maxWebhookKeySize {
			return nil, fmt.Errorf("secret %d is malformed, expected %s and then %d to %d bytes in Base64", index+1, webhookSecretPrefix,
				minWebhookKeySize, maxWebhookKeySize)
		}
		keys = append(keys, key)
	}
	if len(keys) == 0 {
		return nil, fmt.Errorf("the file is empty, expected a secret that starts with %s", webhookSecretPrefix)
	}
	return keys, nil
}

// loadWebhookKeys returns nil unless the cluster has a webhook_url.
func (c *Cluster) loadWebhookKeys() (keys [][]byte, err error) {
	if c.WebhookURL == "" {
		return nil, nil
	}
	data, err := readPrivateFile(c.getSecretPath(webhookKeyFile))
	if err == nil {
		keys, err = parseWebhookKeys(string(data))
	}
	if err != nil {
		return nil, fmt.Errorf("load %s, which webhook_url requires: %w", webhookKeyFile, err)
	}
	return keys, nil
}
