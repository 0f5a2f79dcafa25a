package roster

// Counter orders the requests of one member, which can overtake each other through different relays.
type Counter struct {
	Session  uint64
	Sequence uint32
}

// IsAfter reports whether the member made the request with c later than that with other.
func (c Counter) IsAfter(other Counter) bool {
	return c.Session > other.Session || c.Session == other.Session && c.Sequence > other.Sequence
}
