package client

import (
	"math"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/floor/fence"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

// inventoryInterval applies for good after a rollback, because a late report of visits brings a lost class back into its shard.
const inventoryInterval = 10 * time.Second

// RollbackActor is the actor in the audit records of the repairs that follow a restore or a forced recovery.
var RollbackActor = floor.Actor{Role: "rollback"}

// inventoryCheck is the progress of the comparison of one shard with the directory.
type inventoryCheck struct {
	nextCheck timeline.Instant
	// In these epochs, both agree on each ended class up to lastEnded.
	directoryEpoch, shardEpoch link.LogEpoch
	lastEnded                  class.ID
	// deletionCount is the directory.Result.RepeatedDeletionCount for which that holds.
	deletionCount uint32
}

func (c *inventoryCheck) followsRollback() bool {
	return c.directoryEpoch != 0 || c.shardEpoch != 0 || c.deletionCount != 0
}

// reconcileShards restores what a rollback of one side breaks: each class of a shard has a record, and is as ended or deleted as that.
// Without a rollback, one pass finds the deletions of disk format 2, whose directory has none. The next check repeats what fails.
func (d *Directory) reconcileShards(now timeline.Instant, deletionCount uint32) {
	directoryEpoch := d.trackers[d.getShardCount()].getLogEpoch()
	for shard := range d.inventoryChecks {
		check, shardEpoch := &d.inventoryChecks[shard], d.trackers[shard].getLogEpoch()
		if check.directoryEpoch != directoryEpoch || check.shardEpoch != shardEpoch || check.deletionCount != deletionCount {
			*check = inventoryCheck{directoryEpoch: directoryEpoch, shardEpoch: shardEpoch, deletionCount: deletionCount}
		}
		if now >= check.nextCheck && (check.followsRollback() || check.lastEnded != math.MaxUint32) {
			check.nextCheck = now.Add(inventoryInterval)
			d.reconcileShard(now, link.ClassRoute{Shard: uint8(shard)}, check)
		}
	}
}

func (d *Directory) reconcileShard(now timeline.Instant, route link.ClassRoute, check *inventoryCheck) {
	started := *check
	newBatch := func(token uint64, _ *fence.Fence) *floor.Batch {
		return &floor.Batch{Inventory: &floor.InventoryRead{Token: token, After: started.lastEnded}}
	}
	d.proposeToShard(now, route, nil, newBatch, func(now timeline.Instant, read *floor.Result, _ error) {
		if read.Inventory == nil {
			return
		}
		command := directory.Command{Operation: directory.OperationAdopt, Route: route, Inventory: *read.Inventory}
		if !started.followsRollback() {
			command.Inventory = directory.Inventory{Deleted: read.Inventory.Deleted}
		}
		d.proposeCommand(now, command, func(now timeline.Instant, result *directory.Result, err error) {
			if err == nil && *check == started && len(result.Records) == 0 {
				check.lastEnded = math.MaxUint32
				if ended := read.Inventory.Ended; len(ended) == floor.InventoryPageLength {
					check.lastEnded = ended[len(ended)-1]
				}
			}
			for _, record := range result.Records {
				if record.IsDeleted {
					d.DeleteClass(now, record, RollbackActor, func(directory.ClassRecord, error) {})
				} else {
					d.EndPredecessor(now, record.Route, record.Schedule.IsRecorded && !record.IsRecordingSettled(), func(error) {})
				}
			}
		})
	})
}
