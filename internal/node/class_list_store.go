package node

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sys/unix"

	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/volatile"
)

// maxInheritanceAge bounds the time for which no process of a gateway has run, and in which its classes may have changed.
const maxInheritanceAge = 5 * time.Minute

// classListStore passes a gateway's list of classes and its session clock to its next process, which then knows as much as one that
// has paused. The list is on the disk. A classListWitness in tmpfs proves that it is the last, so nothing is inherited after a reboot.
type classListStore struct {
	saveList func([]storedClassList)
	witness  interface {
		Load() []byte
		Save(record []byte)
		Close() error
	}
	// digest is that of the newest list, or 0.
	digest uint64
}

type storedClassList struct {
	Digest  uint64                  `cbor:"1,keyasint"`
	Records []directory.ClassRecord `cbor:"2,keyasint"`

	CourseBans directory.CourseBans `cbor:"3,keyasint,omitempty"`
}

type classListWitness struct {
	Digest uint64 `cbor:"1,keyasint"`
	// The session clock read SessionTime at the machine's Uptime.
	SessionTime time.Duration `cbor:"2,keyasint"`
	Uptime      time.Duration `cbor:"3,keyasint"`
}

// startClassListStore returns a nil store if the machine has no tmpfs for it. Only the directory driver's goroutine may use the store.
func (p *process) startClassListStore(ctx context.Context) (store *classListStore, stored []storedClassList) {
	witness, err := volatile.Open(fmt.Sprintf("classes %x %d", p.secrets.AuthorityCertificate, p.self.ID))
	if err != nil {
		p.logger.Warn("cannot keep the list of classes, so a restart without a quorum would admit nobody", "error", err)
		return nil, nil
	}
	file := startCoreFile[storedClassList](ctx, p, "classes")
	return &classListStore{saveList: file.saveEntries, witness: witness}, file.loadEntries()
}

// inheritList returns the records of stored and the session clock's reading at uptime, or zero values if stored may be outdated.
func (s *classListStore) inheritList(stored []storedClassList, uptime time.Duration) ([]directory.ClassRecord, time.Duration) {
	var last classListWitness
	if len(stored) != 1 || floor.DecodeBody(s.witness.Load(), &last) != nil || last.Digest != stored[0].Digest ||
		uptime-last.Uptime > maxInheritanceAge {
		return nil, 0
	}
	s.digest = last.Digest
	return stored[0].Records, last.SessionTime + uptime - last.Uptime
}

// recordRead follows each read of the directory, before the gateway uses its result. list is zero until a read has succeeded.
func (s *classListStore) recordRead(list storedClassList, sessionTime, uptime time.Duration) {
	if list.Digest != 0 && list.Digest != s.digest {
		s.digest = list.Digest
		s.saveList([]storedClassList{list})
	}
	s.witness.Save(floor.EncodeBody(&classListWitness{Digest: s.digest, SessionTime: sessionTime, Uptime: uptime}))
}

// readUptime returns the monotonic clock that all processes of the machine share.
func readUptime() time.Duration {
	var uptime unix.Timespec
	// This fails only for an unknown clock.
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &uptime)
	return time.Duration(uptime.Nano())
}
