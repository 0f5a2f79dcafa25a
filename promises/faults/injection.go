package faults

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"zuhra.academy/classroom/promises/cluster"
)

// injection offers the steps from which a fault is composed, and collects their targets and errors.
type injection struct {
	ctx     context.Context
	cluster *cluster.Cluster
	random  *rand.Rand
	cuts    []cluster.Cut
	targets []string
	err     error
	// stallDelay is history.Fault.StallDelay.
	stallDelay time.Duration
}

func (i *injection) addError(err error) { i.err = errors.Join(i.err, err) }

func (i *injection) addTargets(action string, nodes []cluster.Node) {
	for _, node := range nodes {
		i.targets = append(i.targets, action+":"+node.Name)
	}
}

func (i *injection) sleepBetween(minimum, maximum time.Duration) {
	select {
	case <-i.ctx.Done():
	case <-time.After(minimum + time.Duration(i.random.Int64N(int64(maximum-minimum)))):
	}
}

// outlastTimeouts extends a fault beyond the 15 s after which a slot expires, and the 20 s after which a core is replaced.
func (i *injection) outlastTimeouts() { i.sleepBetween(20*time.Second, 25*time.Second) }

func (i *injection) pickNodes(role string, count int) []cluster.Node {
	nodes := i.cluster.SelectNodes(role)
	i.random.Shuffle(len(nodes), func(a, b int) { nodes[a], nodes[b] = nodes[b], nodes[a] })
	return nodes[:count]
}

// pickRegion returns the index of a random region, its nodes, and all other nodes.
func (i *injection) pickRegion() (index int, inside, outside []cluster.Host) {
	index = i.random.IntN(len(cluster.Regions))
	inside = cluster.ListIDs(i.cluster.SelectNodes(cluster.Regions[index]))
	return index, inside, subtractHosts(cluster.ListIDs(i.cluster.Nodes), inside)
}

func subtractHosts(hosts, excluded []cluster.Host) []cluster.Host {
	return slices.DeleteFunc(hosts, func(host cluster.Host) bool { return slices.Contains(excluded, host) })
}

func (i *injection) addCuts(sources, destinations []cluster.Host) {
	for _, from := range sources {
		for _, to := range destinations {
			i.cuts = append(i.cuts, cluster.Cut{From: from, To: to})
		}
	}
}

func (i *injection) cutOneWay(sources, destinations []cluster.Host) {
	i.targets = append(i.targets, fmt.Sprintf("cut:%d->%d", sources, destinations))
	i.addCuts(sources, destinations)
	i.cluster.SetCuts(i.cuts)
}

func (i *injection) cutBothWays(first, second []cluster.Host) {
	i.targets = append(i.targets, fmt.Sprintf("cut:%d<->%d", first, second))
	i.addCuts(first, second)
	i.addCuts(second, first)
	i.cluster.SetCuts(i.cuts)
}

func (i *injection) killNodes(nodes []cluster.Node) {
	i.addTargets("kill", nodes)
	i.addError(i.cluster.StopNodes(syscall.SIGKILL, nodes))
}

// killSilently kills nodes so that no TCP reset or ICMP error reaches their peers.
func (i *injection) killSilently(nodes []cluster.Node) {
	i.cutBothWays(cluster.ListIDs(nodes), i.cluster.ListHosts())
	i.killNodes(nodes)
}

func (i *injection) restartNodes(nodes []cluster.Node) {
	i.killNodes(nodes)
	i.addError(i.cluster.StartNodes(nodes))
}

func (i *injection) pauseNodes(nodes []cluster.Node) {
	i.addTargets("pause", nodes)
	i.addError(i.cluster.SignalNodes(syscall.SIGSTOP, nodes))
}

// stallNodes freezes each of nodes for stall in every period, at a phase of its own, for 8 to 12 s. With a short period, that takes a
// share of its CPU time, as the host of a virtual machine does.
func (i *injection) stallNodes(nodes []cluster.Node, stall, period time.Duration) {
	i.addTargets(fmt.Sprintf("stall-%v-of-%v", stall, period), nodes)
	end := time.Now().Add(8*time.Second + time.Duration(i.random.Int64N(int64(4*time.Second))))
	var group errgroup.Group
	for index := range nodes {
		phase, node := time.Duration(i.random.Int64N(int64(period))), nodes[index:index+1]
		group.Go(func() (err error) {
			for time.Sleep(phase); err == nil && time.Now().Before(end) && i.ctx.Err() == nil; time.Sleep(period - stall) {
				err = i.cluster.SignalNodes(syscall.SIGSTOP, node)
				time.Sleep(stall)
				err = errors.Join(err, i.cluster.SignalNodes(syscall.SIGCONT, node))
			}
			return err
		})
	}
	i.addError(group.Wait())
}

func (i *injection) stallDisks(nodes []cluster.Node) {
	i.addTargets("stall", nodes)
	start := time.Now()
	i.addError(i.cluster.StallDisks(nodes))
	i.stallDelay = time.Since(start)
}

// flapLinks cuts and restores the links between first and second several times, and leaves them cut.
func (i *injection) flapLinks(first, second []cluster.Host) {
	i.cutBothWays(first, second)
	for range 3 {
		i.sleepBetween(time.Second, 4*time.Second)
		i.cluster.SetCuts(nil)
		i.sleepBetween(time.Second, 4*time.Second)
		i.cluster.SetCuts(i.cuts)
	}
}

func (i *injection) drainNodes(nodes []cluster.Node) {
	i.addTargets("drain", nodes)
	i.addError(i.cluster.StopNodes(syscall.SIGTERM, nodes))
}
