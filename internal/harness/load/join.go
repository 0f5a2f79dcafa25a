package load

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/config"
	"zuhra.academy/classroom/internal/harness/scenario"
	"zuhra.academy/classroom/internal/link"
)

const (
	joinTimeout       = 2 * time.Second
	joinRetryInterval = 200 * time.Millisecond
	// gatewayConnectionCount bounds a generator's descriptors for one gateway.
	gatewayConnectionCount = 64
	tokenLifetime          = 24 * time.Hour
)

// JoinStats describes the HTTP requests to the gateways, which do not pass the link model.
type JoinStats struct {
	JoinedCount        int     `json:"joined_count"`
	MaxSeconds         float64 `json:"max_seconds"`
	FailedAttemptCount int     `json:"failed_attempt_count"`
	FirstError         string  `json:"first_error,omitempty"`
}

func (s *JoinStats) add(other JoinStats) {
	s.JoinedCount += other.JoinedCount
	s.MaxSeconds = max(s.MaxSeconds, other.MaxSeconds)
	s.FailedAttemptCount += other.FailedAttemptCount
	s.FirstError = cmp.Or(s.FirstError, other.FirstError)
}

// gatewayClient creates the classes of a run and joins its clients. It is safe for concurrent use.
type gatewayClient struct {
	plan       *scenario.Plan
	runID      string
	signingKey ed25519.PrivateKey
	httpClient *http.Client
	// gateways lists, for each region of the plan, every gateway, with those of the region first.
	gateways [][]*config.Node

	mutex sync.Mutex
	stats JoinStats
}

func newGatewayClient(plan *scenario.Plan, cluster *config.Cluster, runID string) (*gatewayClient, error) {
	signingKey, err := cluster.LoadTokenSigningKey()
	if err != nil {
		return nil, err
	}
	transport, err := cluster.NewGatewayTransport()
	if err != nil {
		return nil, err
	}
	transport.MaxConnsPerHost, transport.MaxIdleConnsPerHost = gatewayConnectionCount, gatewayConnectionCount
	c := &gatewayClient{plan: plan, runID: runID, signingKey: signingKey, httpClient: &http.Client{Transport: transport}}
	all := cluster.GetNodes(config.RoleGateway)
	for index, region := range plan.Scenario.Cluster.Regions {
		// The regions of a running cluster may have other names than the scenario's.
		if !slices.ContainsFunc(all, func(gateway *config.Node) bool { return gateway.Region == region }) {
			region = all[index%len(all)].Region
		}
		var local, remote []*config.Node
		for _, gateway := range all {
			if gateway.Region == region {
				local = append(local, gateway)
			} else {
				remote = append(remote, gateway)
			}
		}
		c.gateways = append(c.gateways, append(local, remote...))
	}
	return c, nil
}

// getClassName keeps the classes of two runs on one cluster apart.
func (c *gatewayClient) getTicketStatus(
	ctx context.Context, client *scenario.Client, request api.TicketStatusRequest,
) (api.TicketStatus, error) {
	const timeout = 10 * time.Second
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var gateways []*api.Client
	for _, gateway := range c.gateways[client.RegionIndex] {
		gateways = append(gateways, &api.Client{GatewayURL: gateway.GetURL(), HTTPClient: c.httpClient})
	}
	return api.GetTicketStatus(ctx, gateways, request)
}

func (c *gatewayClient) getClassName(classIndex int) string {
	return c.plan.Classes[classIndex].Name + "-" + c.runID
}

// getAdminClient returns a client of a gateway in the region of the class's teacher, and that region.
func (c *gatewayClient) getAdminClient(classIndex int) (*api.Client, string, error) {
	gateway := c.gateways[c.plan.Clients[c.plan.Classes[classIndex].Teacher].RegionIndex][0]
	token, err := auth.SignToken(c.signingKey, auth.Claims{Role: auth.RoleAdmin, User: "bench", Expiry: time.Now().Add(tokenLifetime)})
	return &api.Client{GatewayURL: gateway.GetURL(), HTTPClient: c.httpClient, AdminToken: token}, gateway.Region, err
}

func (c *gatewayClient) createClasses(ctx context.Context) ([]link.ClassRoute, error) {
	var routes []link.ClassRoute
	for index := range c.plan.Classes {
		var created api.Class
		admin, region, err := c.getAdminClient(index)
		if err == nil {
			created, err = admin.CreateClass(ctx, api.CreateClassRequest{
				Name: c.getClassName(index), Region: region, Schedule: api.Schedule{IsRecorded: c.plan.Scenario.Cluster.RecorderCount > 0},
			})
		}
		if err != nil {
			return nil, fmt.Errorf("create class %s: %w", c.getClassName(index), err)
		}
		routes = append(routes, link.ClassRoute{ID: created.ID, Shard: created.Shard, Cores: created.Cores})
	}
	return routes, nil
}

func (c *gatewayClient) endClasses(ctx context.Context) error {
	for index := range c.plan.Classes {
		admin, _, err := c.getAdminClient(index)
		if err == nil {
			err = admin.EndClass(ctx, c.getClassName(index))
		}
		if err != nil {
			return fmt.Errorf("end class %s: %w", c.getClassName(index), err)
		}
	}
	return nil
}

// joinClass asks the gateways until one admits client, and returns nil if ctx ends first.
func (c *gatewayClient) joinClass(ctx context.Context, client *scenario.Client) (*api.Reply, tls.Certificate) {
	start, gateways := time.Now(), c.gateways[client.RegionIndex]
	apiClients := make([]*api.Client, len(gateways))
	for first := client.Index % c.plan.Scenario.Cluster.GatewaysPerRegion; ; first++ {
		for offset := range gateways {
			apiClients[offset] = &api.Client{GatewayURL: gateways[(first+offset)%len(gateways)].GetURL(), HTTPClient: c.httpClient}
		}
		reply, certificate, err := c.requestTicket(ctx, client, apiClients, gateways[0].Region)
		if err == nil {
			c.addStats(JoinStats{JoinedCount: 1, MaxSeconds: time.Since(start).Seconds()})
			return reply, certificate
		}
		if !sleepUntil(ctx, time.Now().Add(joinRetryInterval)) {
			return nil, tls.Certificate{}
		}
		c.addStats(JoinStats{FailedAttemptCount: 1, FirstError: err.Error()})
	}
}

func (c *gatewayClient) requestTicket(
	ctx context.Context, client *scenario.Client, gateways []*api.Client, region string,
) (*api.Reply, tls.Certificate, error) {
	certificate, err := auth.NewClientCertificate(time.Now())
	if err != nil {
		return nil, certificate, err
	}
	claims := auth.Claims{
		Class: c.getClassName(client.ClassIndex), Role: auth.RoleStudent, User: client.User, Expiry: time.Now().Add(tokenLifetime),
	}
	if client.Role == link.RoleTeacher {
		claims.Role = auth.RoleTeacher
	}
	token, err := auth.SignToken(c.signingKey, claims)
	if err != nil {
		return nil, certificate, err
	}
	ctx, cancel := context.WithTimeout(ctx, joinTimeout)
	defer cancel()
	request := api.Request{Token: token, Fingerprint: auth.GetFingerprint(certificate.Certificate[0]), Region: region}
	reply, _, err := api.JoinAny(ctx, gateways, request)
	return reply, certificate, err
}

func (c *gatewayClient) addStats(stats JoinStats) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.stats.add(stats)
}

func (c *gatewayClient) getStats() JoinStats {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.stats
}
