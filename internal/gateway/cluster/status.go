package cluster

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/api/status"
	"zuhra.academy/classroom/internal/config"
	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/gateway/fleet"
	"zuhra.academy/classroom/internal/gateway/httpapi"
	"zuhra.academy/classroom/internal/link"
)

const (
	// settleDelay covers a handover of leadership, and a relay's first connection to a parent.
	settleDelay = 500 * time.Millisecond
	// minOnTimeShare is the share of a class's viewers on time below which the status lists a problem.
	minOnTimeShare = 0.9
)

// querySettledNodes asks every node, and once more after settleDelay if one lacks a leader or a parent.
func (s *Service) querySettledNodes(ctx context.Context, cluster *config.Cluster) []api.NodeStatus {
	roles := []config.Role{config.RoleGateway, config.RoleFloor, config.RoleCore, config.RoleRelay, config.RoleRecorder}
	nodes := s.fleet.QueryNodes(ctx, cluster, status.Query{}, roles...)
	fleet.MarkLaggingReplicas(nodes)
	if !slices.ContainsFunc(nodes, func(node api.NodeStatus) bool {
		return node.Report != nil &&
			(!node.Report.IsReady || slices.ContainsFunc(node.Report.Branches, func(b status.Branch) bool { return b.IsOrphaned() }))
	}) {
		return nodes
	}
	time.Sleep(settleDelay)
	nodes = s.fleet.QueryNodes(ctx, cluster, status.Query{}, roles...)
	fleet.MarkLaggingReplicas(nodes)
	return nodes
}

// GetStatus shares one round of queries among concurrent requests, so open pages do not multiply the load.
func (s *Service) GetStatus(ctx context.Context) (any, error) {
	reply, err, _ := s.statusCalls.Do("", func() (any, error) {
		cluster := s.fleet.GetCluster()
		nodes := s.querySettledNodes(context.WithoutCancel(ctx), cluster)
		markDrainedNodes(nodes)
		reply := api.ClusterStatus{Nodes: nodes, Classes: []api.ClassStatus{}}
		for shard, replicas := range cluster.Floor.Shards {
			reply.Groups = append(reply.Groups, describeGroup(fmt.Sprint("shard ", shard), floor.Group(shard), replicas, nodes))
		}
		reply.Groups = append(reply.Groups, describeGroup("directory", floor.DirectoryGroup, cluster.Floor.Directory, nodes))
		snapshot := s.store.Classes.GetSnapshot()
		for _, running := range snapshot.ListPlacedClasses(s.store.Clock.GetTime()) {
			reply.Classes = append(reply.Classes, describeClass(running, nodes))
		}
		reply.FutureClassCount = len(snapshot.Classes) - len(reply.Classes)
		slices.SortFunc(reply.Classes, func(a, b api.ClassStatus) int { return strings.Compare(a.Name, b.Name) })
		reply.Problems = append(findProblems(&reply), s.recordings.FindRecordingProblems(nodes)...)
		reply.Problems = append(reply.Problems, s.removals.FindRemovalProblems(context.WithoutCancel(ctx), nodes)...)
		reply.Problems = append(reply.Problems, s.findUnheardNodes(cluster, nodes)...)
		reply.Problems = append(reply.Problems, s.findMembershipProblems(cluster)...)
		return reply, nil
	})
	return reply, err
}

// markDrainedNodes takes any gateway's word, because one that has restarted has forgotten the drain.
func markDrainedNodes(nodes []api.NodeStatus) {
	var ids []link.NodeID
	for _, node := range nodes {
		if node.Report != nil {
			ids = append(ids, node.Report.DrainedNodes...)
		}
	}
	for index := range nodes {
		nodes[index].IsDrained = nodes[index].Report == nil && slices.Contains(ids, nodes[index].ID)
	}
}

func describeGroup(name string, group floor.Group, replicas []link.NodeID, nodes []api.NodeStatus) api.GroupStatus {
	described, votes := api.GroupStatus{Name: name, Replicas: replicas}, make(map[link.NodeID]int)
	for _, node := range nodes {
		if node.Report == nil {
			continue
		}
		for _, replica := range node.Report.Replicas {
			if floor.Group(replica.Group) == group && replica.IsServing {
				described.ServingCount++
				votes[replica.Leader]++
				if 2*votes[replica.Leader] > len(replicas) {
					described.Leader = replica.Leader
				}
			}
		}
	}
	return described
}

func describeClass(running api.Class, nodes []api.NodeStatus) api.ClassStatus {
	described := api.ClassStatus{Class: running}
	for _, node := range nodes {
		if node.Report == nil {
			continue
		}
		for _, branch := range node.Report.Branches {
			if branch.Class == running.ID {
				described.Add(branch.Audience)
				described.HasTeacher = described.HasTeacher || branch.HasTeacher
			}
		}
	}
	if len(findEncoderProblems(&described, nodes)) > 0 {
		described.OnTimeCount = 0
	}
	return described
}

func findProblems(cluster *api.ClusterStatus) []string {
	problems := []string{}
	addProblem := func(format string, arguments ...any) { problems = append(problems, fmt.Sprintf(format, arguments...)) }
	for _, group := range cluster.Groups {
		if group.Leader == 0 {
			addProblem("%s has no quorum: %d of %d replicas are serving", group.Name, group.ServingCount, len(group.Replicas))
		}
	}
	hasRelay := func(isDrained bool) bool {
		return slices.ContainsFunc(cluster.Nodes, func(n api.NodeStatus) bool {
			return n.Role == string(config.RoleRelay) && n.IsDrained == isDrained
		})
	}
	if hasRelay(true) && !hasRelay(false) {
		addProblem("every relay is drained, so no student can attend")
	}
	mismatches := findAllMismatches(cluster.Nodes)
	for _, node := range cluster.Nodes {
		report := node.Report
		if node.IsDrained {
			continue
		}
		if report == nil {
			addProblem("%s on machine %s does not answer", node.Name, node.Machine)
			continue
		}
		if report.FullResource != "" {
			addProblem("the %s of %s is full, so new classes and slides may be refused", report.FullResource, node.Name)
		}
		for _, path := range report.DamagedStores {
			addProblem("%s keeps the damaged store %s, which can hold deleted classes; remove it once the node serves", node.Name, path)
		}
		if report.ReachesNoCore {
			addProblem("%s cannot connect to the media address of any core", node.Name)
		}
		problems = append(problems, findGatewayProblems(node.Name, report)...)
		problems = append(problems, findArchiveDifferences(node.Name, report)...)
		for _, problem := range report.CredentialProblems {
			addProblem("on %s, %s", node.Name, problem)
		}
		if report.HasFailedReload {
			addProblem("%s could not reload its configuration; its log has the cause", node.Name)
		}
		if index := slices.IndexFunc(report.Replicas, func(r status.Replica) bool { return !r.IsServing }); index >= 0 {
			addProblem("%s does not serve: %s", node.Name, report.Replicas[index].State)
		} else if len(report.Replicas) == 0 && !report.IsReady {
			addProblem("%s is not ready", node.Name)
		}
		for _, problemByName := range mismatches {
			if problem := problemByName[node.Name]; problem != "" {
				problems = append(problems, problem)
			}
		}
	}
	return append(problems, findClassProblems(cluster)...)
}

func findGatewayProblems(name string, report *status.Report) (problems []string) {
	problems = append(problems, report.QualityProblems...)
	if report.WebhookFailure != "" {
		problems = append(problems, fmt.Sprintf("%s cannot deliver the webhook of %s", name, report.WebhookFailure))
	}
	if report.IsTURNFull {
		problems = append(problems, name+" takes no more TURN clients; add a gateway to its region")
	}
	if report.WHEPRefusal != "" {
		problems = append(problems, fmt.Sprintf("%s takes no more WHEP viewers: %s", name, report.WHEPRefusal))
	}
	for _, problem := range report.WHEPProblems {
		problems = append(problems, fmt.Sprintf("%s sends no video: %s", name, problem))
	}
	return problems
}

func findClassProblems(cluster *api.ClusterStatus) (problems []string) {
	for _, running := range cluster.Classes {
		for _, problem := range findEncoderProblems(&running, cluster.Nodes) {
			problems = append(problems, fmt.Sprintf("in class %q, the encoder's stream does not play: %s", running.Name, problem))
		}
		for _, node := range cluster.Nodes {
			isOrphaned := func(b status.Branch) bool { return b.Class == running.ID && b.IsOrphaned() }
			if node.Report != nil && slices.ContainsFunc(node.Report.Branches, isOrphaned) {
				problems = append(problems, fmt.Sprintf("in class %q, %s has no path to a core", running.Name, node.Name))
			}
		}
		if float64(running.OnTimeCount) < minOnTimeShare*float64(running.ViewerCount) {
			problems = append(problems,
				fmt.Sprintf("in class %q, %d of %d viewers are on time", running.Name, running.OnTimeCount, running.ViewerCount))
		}
	}
	return problems
}

// DrainNode makes the core or relay with name move its clients away, and tells the gateways so.
func (s *Service) DrainNode(ctx context.Context, name string) error {
	cluster := s.fleet.GetCluster()
	index := slices.IndexFunc(cluster.Nodes, func(n config.Node) bool { return n.Name == name })
	if index < 0 {
		return httpapi.NewError(http.StatusNotFound, api.CodeNotFound, "the cluster has no node %q", name)
	}
	node := &cluster.Nodes[index]
	if !node.MediaAddress.IsValid() {
		return httpapi.NewError(http.StatusBadRequest, api.CodeInvalidRequest,
			"node %s has role %s, expected core or relay; other roles stop without a drain", name, node.Role)
	}
	ctx, cancel := context.WithTimeout(ctx, fleet.QueryTimeout)
	defer cancel()
	if _, err := s.fleet.QueryNode(ctx, node.ID, status.Query{Drain: true}); err != nil {
		return httpapi.NewError(http.StatusServiceUnavailable, api.CodeUnavailable, "node %s did not answer: %s", name, err)
	}
	s.fleet.QueryNodes(ctx, cluster, status.Query{DrainedNode: node.ID}, config.RoleGateway)
	return nil
}
