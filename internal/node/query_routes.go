package node

import (
	"sync"
	"time"

	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/membership"
)

// queryRouteLifetime outlasts one lost syncRequest, and the delay until its gateway shares the next.
const queryRouteLifetime = 3 * membership.SyncInterval

// queryRoutes records the gateway with which each enrolled node synchronizes. That gateway has open connections to the node, whereas
// any other would need two TLS handshakes for a query. It is safe for concurrent use.
type queryRoutes struct {
	routeByNode sync.Map
	// contactTimes has the time of each node's last request to this gateway itself.
	contactTimes sync.Map
}

type queryRoute struct {
	gateway link.NodeID
	expiry  time.Time
}

func (r *queryRoutes) recordContact(now time.Time, node, gateway link.NodeID) {
	if node >= membership.FirstEnrolledID {
		r.routeByNode.Store(node, queryRoute{gateway: gateway, expiry: now.Add(queryRouteLifetime)})
	}
}

// findGateway returns 0 unless a gateway has heard node within queryRouteLifetime.
func (r *queryRoutes) findGateway(now time.Time, node link.NodeID) link.NodeID {
	stored, _ := r.routeByNode.Load(node)
	if route, _ := stored.(queryRoute); now.Before(route.expiry) {
		return route.gateway
	}
	return 0
}

// getLastContact implements gateway.Config.GetLastContact.
func (r *queryRoutes) getLastContact(node link.NodeID) time.Time {
	stored, _ := r.contactTimes.Load(node)
	contactedAt, _ := stored.(time.Time)
	return contactedAt
}

// hasQueryRoute implements gateway.Config.HasQueryRoute.
func (p *process) hasQueryRoute(node link.NodeID) bool {
	return p.queries.routes.findGateway(time.Now(), node) != 0
}
