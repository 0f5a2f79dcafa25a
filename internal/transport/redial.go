package transport

// FailUnansweredDials closes each dial that no server has answered, so that the machine's next dial resolves the address anew.
// It must run on the loop's goroutine, outside any method of the machine.
func (e *Endpoint) FailUnansweredDials() {
	var unanswered []*connection
	for c := e.firstConnection; c != nil; c = c.next {
		if c.kind == kindDialed && c.setup != nil && !c.setup.isCheckAnswered {
			unanswered = append(unanswered, c)
		}
	}
	for _, c := range unanswered {
		e.loop.closeConnection(c, notifyMachine)
	}
}
