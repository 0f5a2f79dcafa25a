package main

import (
	"errors"
	"slices"

	"zuhra.academy/classroom/internal/api"
)

var errPartialView = errors.New("the gateway may be cut off")

// queryBestGateway asks gateways in turn until countUnknown is 0 for a reply, and returns the reply for which it is lowest. To a gateway
// that is cut off, a healthy cluster looks dead.
func queryBestGateway[T any](c *configFlag, query func(*api.Client) (T, error), countUnknown func(T) int) (best T, err error) {
	var replies []T
	err = c.callGateway(func(apiClient *api.Client) error {
		reply, err := query(apiClient)
		if err != nil {
			return err
		}
		if replies = append(replies, reply); countUnknown(reply) > 0 {
			return errPartialView
		}
		return nil
	})
	if len(replies) == 0 {
		return best, err
	}
	return slices.MinFunc(replies, func(a, b T) int { return countUnknown(a) - countUnknown(b) }), nil
}

func countLeaderlessGroups(cluster api.ClusterStatus) (count int) {
	for _, group := range cluster.Groups {
		if group.Leader == 0 {
			count++
		}
	}
	return count
}

// countPossibleNodes counts the silent nodes, if no other has a connection of the person.
func countPossibleNodes(person api.PersonStatus) int {
	if len(person.Connections) > 0 {
		return 0
	}
	return len(person.SilentNodes)
}
