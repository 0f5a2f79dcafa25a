package fleet

import (
	"math/rand/v2"

	"zuhra.academy/classroom/internal/config"
)

// A client gets up to maxLocalTURNCount servers of its region, and maxTURNCount in all, so it has one after the loss of the region.
const maxLocalTURNCount, maxTURNCount = 2, 3

// turnServer is a gateway that relays for browsers.
type turnServer struct{ region, url string }

func listTURNServers(cluster *config.Cluster) (servers []turnServer) {
	for _, node := range cluster.GetNodes(config.RoleGateway) {
		if url := node.GetTURNURL(); cluster.HasTURN && url != "" {
			servers = append(servers, turnServer{node.Region, url})
		}
	}
	return servers
}

// SelectTURNURLs returns TURN servers for one client, those of region first. The order is random, which spreads the clients. It ignores
// load and failures, because a client tries two servers at once, and a full one refuses it.
func (f *Fleet) SelectTURNURLs(region string) []string {
	var local, remote []string
	servers := f.layout.Load().turnServers
	for _, index := range rand.Perm(len(servers)) {
		if servers[index].region == region {
			local = append(local, servers[index].url)
		} else {
			remote = append(remote, servers[index].url)
		}
	}
	if len(remote) > 0 {
		local = append(local[:min(len(local), maxLocalTURNCount)], remote...)
	}
	return local[:min(len(local), maxTURNCount)]
}
