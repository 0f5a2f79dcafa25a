package sim

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/fanout"
	floorclient "zuhra.academy/classroom/internal/floor/client"
	"zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/harness/mockkeys"
	"zuhra.academy/classroom/internal/harness/sim/kernel"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/membership"
	"zuhra.academy/classroom/internal/placement"
	"zuhra.academy/classroom/internal/placement/reroute"
	"zuhra.academy/classroom/internal/relay"
	"zuhra.academy/classroom/internal/timeline"
)

// gateway holds the state machines of a gateway. HTTP, tokens and tickets are not simulated.
type gateway struct {
	host      *kernel.Host
	directory *reroute.Monitor
	balancer  *placement.Balancer
	liveness  membership.Liveness
	// records is the last list of classes, from which the gateway answers joins.
	records []directory.ClassRecord
}

func (c *cluster) startGateway(host *kernel.Host) *gateway {
	g := &gateway{host: host, balancer: placement.NewBalancer(c.topology)}
	// A few simulated viewers stand for a large class, so most of them go to edges, which the faults would otherwise never affect.
	classSize := c.plan.Scenario.GetViewerCount() / len(c.plan.Classes)
	g.balancer.SmallAudienceSize = min(placement.DefaultSmallAudienceSize, classSize/(4*len(c.plan.Scenario.Cluster.Regions)))
	g.directory = reroute.NewMonitor(floorclient.NewDirectory(c.floor, host.GetMesh(), c.random.Uint64()), host.GetMesh(),
		func() (*placement.Topology, []placement.Node) { return g.balancer.GetLayout(host.GetInstant()) })
	g.directory.SignChange = func(route link.ClassRoute, change link.CoreChange) string {
		return fanout.Signer{Route: route, CoreKeys: mockkeys.NewCoreKeys()}.SignCoreChange(change)
	}
	host.Start(g.directory)
	storeRecords := func(records []directory.ClassRecord, err error) {
		if err != nil {
			return
		}
		g.records = records
		if c.observeRecords != nil {
			c.observeRecords(records)
		}
	}
	var listClasses func()
	listClasses = func() {
		if host.GetMachine() != nil {
			host.Call(func(now timeline.Instant) { g.directory.ListClasses(now, storeRecords) })
			c.kernel.Schedule(c.kernel.GetTime()+time.Second, listClasses)
		}
	}
	listClasses()
	return g
}

// getRoute returns the route of a class by the gateway's last list.
func (g *gateway) getRoute(id class.ID) link.ClassRoute {
	return g.records[slices.IndexFunc(g.records, func(record directory.ClassRecord) bool { return record.Route.ID == id })].Route
}

// findGateway returns a responsive gateway, in region if there is one, or nil. Once the classes exist, a
// restarted gateway must have listed them.
func (c *cluster) findGateway(region string) *gateway {
	var found *gateway
	for _, n := range c.nodes {
		if n.gateway != nil && n.isResponsive() && (len(n.gateway.records) > 0 || c.kernel.GetTime() < 0) {
			if found = n.gateway; n.Region == region {
				break
			}
		}
	}
	return found
}

// reportLoads passes each responsive relay's load to the gateways, without delay, and repeats itself.
func (c *cluster) reportLoads() {
	for _, relayNode := range c.nodes {
		if relayNode.workers == nil || !relayNode.isResponsive() || relayNode.isDraining {
			continue
		}
		var workers []relay.Stats
		for _, worker := range relayNode.workers {
			workers = append(workers, worker.GetStats())
		}
		for _, n := range c.nodes {
			if n.gateway != nil && n.isResponsive() {
				n.gateway.balancer.HandleReport(n.gateway.host.GetInstant(), relayNode.ID, relay.GetLoad(workers))
			}
		}
	}
	c.kernel.Schedule(c.kernel.GetTime()+placement.ReportInterval, c.reportLoads)
}

// createClasses runs the kernel to time 0, and creates the plan's classes in the directory meanwhile.
func (c *cluster) createClasses() ([]link.ClassRoute, error) {
	c.kernel.RunUntil(-bootDuration / 2)
	routes := make([]link.ClassRoute, len(c.plan.Classes))
	results := make([]error, len(routes))
	for index := range routes {
		classPlan := &c.plan.Classes[index]
		routes[index].Shard, routes[index].Cores = c.topology.PlaceClass(classPlan.Region, routes[:index])
		routes[index].StartUnixSeconds = startUnixSeconds - uint32(bootDuration.Seconds())
		setResult := func(err error) {
			results[index] = err
			if err != nil {
				results[index] = fmt.Errorf("create class %q: %w", classPlan.Name, err)
			}
		}
		setResult(floorclient.ErrTimeout)
		g := c.findGateway(classPlan.Region)
		g.host.Call(func(now timeline.Instant) {
			requested := directory.ClassRecord{Name: classPlan.Name, Route: routes[index]}
			requested.Schedule.IsRecorded = c.plan.Scenario.Cluster.RecorderCount > 0
			g.directory.CreateRecord(now, requested, func(record directory.ClassRecord, err error) {
				routes[index] = record.Route
				setResult(err)
			})
		})
	}
	c.kernel.RunUntil(0)
	return routes, errors.Join(results...)
}
