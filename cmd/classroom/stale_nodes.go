package main

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/config"
)

// reportStaleNodes names the nodes that differ from the cluster directory. That replaces the gateway's problems about the same
// fields, because a gateway can only take the most common value for the right one.
func reportStaleNodes(cluster *api.ClusterStatus, file *config.Cluster, keys *config.Secrets) {
	ticketKeys, tokenKeys := keys.GetTicketKeyIDs(), keys.GetTokenKeyDigest()
	for _, node := range cluster.Nodes {
		if node.Report == nil {
			continue
		}
		compareField := func(field, actual, expected string) {
			if actual == "" || expected == "" {
				return
			}
			prefix := fmt.Sprintf("%s has %s %s, but ", node.Name, field, actual)
			cluster.Problems = slices.DeleteFunc(cluster.Problems, func(problem string) bool { return strings.HasPrefix(problem, prefix) })
			if actual != expected {
				cluster.Problems = append(cluster.Problems, prefix+"the cluster directory has "+expected)
			}
		}
		settings := file.GetSettings(config.Role(node.Role))
		for _, name := range slices.Sorted(maps.Keys(settings)) {
			compareField(name, node.Report.Settings[name], settings[name])
		}
		compareField("ticket keys", node.Report.TicketKeys, ticketKeys)
		compareField("proof key", node.Report.ProofKey, keys.GetProofKey().GetDigest())
		compareField("webhook keys", node.Report.WebhookKeys, config.GetWebhookKeyDigest(keys.WebhookKeys))
		// A gateway without a tls_certificate reports none.
		if expected := file.LoadPublicCertificateDigest(node.ID); expected != "" {
			compareField("tls_certificate", cmp.Or(node.Report.TLSCertificate, "unset"), expected)
		}
		compareField("token keys", node.Report.TokenKeys, tokenKeys)
	}
}
