package node

import (
	"fmt"

	"zuhra.academy/classroom/internal/core"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/volatile"
)

// openStampStore implements core.Config.OpenStampStore. The authority tells this cluster from others on the machine.
func (p *process) openStampStore(route link.ClassRoute) core.StampStore {
	key := fmt.Sprintf("stamps %x %d %+v", p.secrets.AuthorityCertificate, p.self.ID, route)
	file, err := volatile.Open(key)
	if err != nil {
		p.logger.Warn("cannot keep a class's stamps, so a crash without a quorum would stop its speakers", "error", err)
		return nil
	}
	return file
}
