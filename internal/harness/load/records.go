package load

import (
	"context"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/config"
	"zuhra.academy/classroom/internal/harness/actor"
	"zuhra.academy/classroom/internal/harness/check"
)

// logReadTimeout bounds the read of one class's events through one gateway.
const logReadTimeout = 20 * time.Second

// classRecords is keyed by the index in Plan.Classes.
type classRecords map[int]*check.ClassRecord

// mergeRecords combines the records of this machine's generators with those of the same classes on the other
// machines. A machine that audits gets every class.
func (c *coordinator) mergeRecords(ctx context.Context, generatorRecords []classRecords) (classRecords, error) {
	var mutex sync.Mutex
	merged := make(classRecords)
	group, ctx := errgroup.WithContext(ctx)
	for classIndex, machineCount := range c.layout.countClassMachines(c.plan) {
		own := check.NewClassRecord(c.plan.Classes[classIndex].Name, c.plan.Classes[classIndex].Media)
		isNeeded := c.layout.auditsEveryClass(c.plan, c.MachineIndex)
		for _, records := range generatorRecords {
			if record := records[classIndex]; record != nil {
				own.Merge(record)
				isNeeded = true
			}
		}
		if !isNeeded {
			continue
		}
		group.Go(func() error {
			r := round{name: fmt.Sprint("records-", classIndex), machineCount: machineCount}
			record, err := combineValues(ctx, c.exchange, r, own, func(all []*check.ClassRecord) (*check.ClassRecord, error) {
				for _, other := range all[1:] {
					own.Merge(other)
				}
				own.AddCommittedEvents(c.readCommittedEvents(ctx, classIndex))
				return own.OmitQuizCalls(), nil
			})
			if c.MachineIndex == 0 {
				record = own
			}
			mutex.Lock()
			defer mutex.Unlock()
			merged[classIndex] = record
			return err
		})
	}
	return merged, group.Wait()
}

// readCommittedEvents reads a class's events from floor control, because clients get those before the first join only within snapshots.
// If no gateway can supply them, it returns none, and the audit fails whatever follows an event that no client has applied.
func (c *coordinator) readCommittedEvents(ctx context.Context, classIndex int) (events []class.Event) {
	admin, _, err := c.gateways.getAdminClient(classIndex)
	if err == nil {
		for _, gateway := range c.cluster.GetNodes(config.RoleGateway) {
			attemptContext, cancel := context.WithTimeout(ctx, logReadTimeout)
			admin.GatewayURL = gateway.GetURL()
			events, err = admin.GetCommittedEvents(attemptContext, c.gateways.getClassName(classIndex), c.routes[classIndex].ID)
			if cancel(); err == nil {
				return events
			}
		}
	}
	c.printProgress("read the events of class %s from floor control: %v", c.plan.Classes[classIndex].Name, err)
	return nil
}

// collectOutcomes lets the generators evaluate their clients by the merged records. The first machine adds the
// audit of each class.
func (c *coordinator) collectOutcomes(ctx context.Context, generatorRecords []classRecords) (*actor.Result, error) {
	merged, err := c.mergeRecords(ctx, generatorRecords)
	if err != nil {
		return nil, err
	}
	var group errgroup.Group
	outcomes := make([]*generatorOutcome, len(c.generators))
	for index, generator := range c.generators {
		records := make(classRecords)
		for classIndex := range generatorRecords[index] {
			records[classIndex] = merged[classIndex].OmitQuizCalls()
		}
		group.Go(func() (err error) {
			outcomes[index], err = generator.readOutcome(records)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	result := &actor.Result{Summary: new(check.Summary)}
	for _, outcome := range outcomes {
		result.Merge(outcome.Result)
		c.processes.Health.add(outcome.Health)
		c.processes.Joins.add(outcome.Joins)
		c.processes.Generators = append(c.processes.Generators, outcome.Usage)
	}
	if c.layout.auditsEveryClass(c.plan, c.MachineIndex) {
		err = c.auditRecordings(ctx, result.Summary, merged)
	}
	if c.MachineIndex == 0 {
		for classIndex := range c.plan.Classes {
			result.Summary.AddAudit(merged[classIndex])
		}
		if c.plan.Scenario.Checks.Storms {
			c.processes.Storms.addStrokes(c.plan.Scenario, func(index int) []check.StrokeDelay { return merged[index].ListStrokeDelays() })
		}
	}
	return result, err
}
