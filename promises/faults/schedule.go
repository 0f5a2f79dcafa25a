// Package faults injects a seeded sequence of faults into a local cluster.
package faults

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"zuhra.academy/classroom/promises/cluster"
	"zuhra.academy/classroom/promises/history"
)

// Schedule describes the faults of one run.
type Schedule struct {
	Seed uint64
	// Duration is the time after which no further fault starts.
	Duration time.Duration
	// Names selects kinds of faults. Empty selects all.
	Names []string
	// OnFault is called when a fault starts.
	OnFault func()
}

// Run injects and repairs one fault at a time, each kind once in random order before any repeats.
// It returns the faults so far even with an error.
func (s Schedule) Run(ctx context.Context, target *cluster.Cluster) (faults []history.Fault, err error) {
	selected, err := selectKinds(s.Names)
	if err != nil {
		return nil, err
	}
	random := rand.New(rand.NewPCG(s.Seed, 0))
	order := random.Perm(len(selected))
	for start := time.Now(); time.Since(start) < s.Duration && err == nil; {
		kind := selected[order[len(faults)%len(order)]]
		current := &injection{ctx: ctx, cluster: target, random: random}
		if len(faults) == 0 {
			current.sleepBetween(10*time.Second, 11*time.Second) // The rules of the steady state need samples.
		}
		current.sleepBetween(4*time.Second, 7*time.Second)
		fault := history.Fault{Name: kind.name, Impact: kind.impact, Start: history.ReadUnixSeconds()}
		s.OnFault()
		kind.inject(current)
		current.sleepBetween(2*time.Second, 7*time.Second)
		fault.Targets, fault.StallDelay, fault.Repair = current.targets, current.stallDelay, history.ReadUnixSeconds()
		err = errors.Join(current.err, target.Repair(ctx))
		fault.End = history.ReadUnixSeconds()
		faults = append(faults, fault)
		slog.Info("repaired a fault", "name", fault.Name, "targets", fault.Targets, "stall_delay", fault.StallDelay)
	}
	return faults, err
}

func selectKinds(names []string) (selected []kind, err error) {
	if len(names) == 0 {
		return kinds, nil
	}
	for _, name := range names {
		index := slices.Index(ListNames(), name)
		if index < 0 {
			return nil, fmt.Errorf("fault is %q: expected one of %v", name, ListNames())
		}
		selected = append(selected, kinds[index])
	}
	return selected, nil
}

// ListNames returns the name of each kind of fault.
func ListNames() (names []string) {
	for _, kind := range kinds {
		names = append(names, kind.name)
	}
	return names
}
