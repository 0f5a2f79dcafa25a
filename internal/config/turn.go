package config

import (
	"cmp"
	"net"
	"net/url"
	"slices"
)

// GetTURNURL returns the URL (RFC 7065) at which browsers reach a gateway's TURN server, or "" if the gateway has no PublicURL. That
// server shares the port of the HTTP API.
func (n *Node) GetTURNURL() string {
	public, err := url.Parse(n.PublicURL)
	if err != nil || public.Host == "" {
		return ""
	}
	scheme, defaultPort := "turns:", "443"
	if public.Scheme == "http" {
		scheme, defaultPort = "turn:", "80"
	}
	return scheme + net.JoinHostPort(public.Hostname(), cmp.Or(public.Port(), defaultPort)) + "?transport=tcp"
}

func (c *Cluster) validateTURN() error {
	if c.HasTURN && !slices.ContainsFunc(c.Nodes, func(n Node) bool { return n.PublicURL != "" }) {
		return newFieldError("turn", c.HasTURN, "expected a gateway with a public_url, because browsers reach TURN by that name")
	}
	return nil
}
