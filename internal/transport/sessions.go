package transport

import (
	"net/netip"
	"sync"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

// holder is whom a ticket was issued to. Limits apply to it, because a person can get many tickets.
type holder struct {
	class class.ID
	user  class.UserID
	node  link.NodeID
}

func getHolder(identity *link.Identity) holder {
	return holder{class: identity.Class.ID, user: identity.User, node: identity.Node}
}

type pendingRelease struct {
	holder holder
	due    timeline.Instant
}

// sessionDirectory is the only state that a server's workers share. SRTP from a session's original
// address never consults it.
type sessionDirectory struct {
	mutex      sync.RWMutex
	byUsername map[string]*connection
	byAddress  map[netip.AddrPort]*connection
	// bySSRC keeps the first session that used an SSRC. A later one can still migrate by STUN.
	bySSRC        map[uint32]*connection
	sessionCounts map[holder]int
	releases      []pendingRelease
}

func newSessionDirectory() *sessionDirectory {
	return &sessionDirectory{
		byUsername:    map[string]*connection{},
		byAddress:     map[netip.AddrPort]*connection{},
		bySSRC:        map[uint32]*connection{},
		sessionCounts: map[holder]int{},
	}
}

func (d *sessionDirectory) findByUsername(username []byte) *connection {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	return d.byUsername[string(username)]
}

func (d *sessionDirectory) findByAddress(address netip.AddrPort) *connection {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	return d.byAddress[address]
}

func (d *sessionDirectory) findBySSRC(ssrc uint32) *connection {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	return d.bySSRC[ssrc]
}

// addSession returns the session that has c's username afterwards, or nil if c's holder is at the limit.
func (d *sessionDirectory) addSession(now timeline.Instant, c *connection) *connection {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if existing := d.byUsername[c.username]; existing != nil {
		return existing
	}
	for len(d.releases) > 0 && d.releases[0].due <= now {
		released := d.releases[0].holder
		d.releases = d.releases[1:]
		d.sessionCounts[released]--
		if d.sessionCounts[released] == 0 {
			delete(d.sessionCounts, released)
		}
	}
	if d.sessionCounts[c.holder] >= maxSessionsPerHolder {
		return nil
	}
	d.sessionCounts[c.holder]++
	d.byUsername[c.username] = c
	return c
}

// removeSession must be called on the goroutine of c's loop.
func (d *sessionDirectory) removeSession(now timeline.Instant, c *connection) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	delete(d.byUsername, c.username)
	deleteIfOwned(d.bySSRC, c.receiver.ssrc, c)
	d.releases = append(d.releases, pendingRelease{c.holder, now.Add(sessionReleaseDelay)})
}

func (d *sessionDirectory) addSSRC(c *connection, ssrc uint32) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.bySSRC[ssrc] == nil {
		d.bySSRC[ssrc] = c
	}
}

func (d *sessionDirectory) addAddress(c *connection, address netip.AddrPort) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.byAddress[address] = c
}

func (d *sessionDirectory) removeAddress(c *connection, address netip.AddrPort) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	deleteIfOwned(d.byAddress, address, c)
}

func deleteIfOwned[Key comparable](index map[Key]*connection, key Key, c *connection) {
	if index[key] == c {
		delete(index, key)
	}
}
