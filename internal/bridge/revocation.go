package bridge

import "errors"

var errKeyReplaced = errors.New("the ticket key was replaced")

// RevokeSessions ends every session and feed, after the replacement of the key that has admitted them.
func (s *Server) RevokeSessions() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, listed := range s.sessions {
		listed.cancel(errKeyReplaced)
	}
	for _, f := range s.feeds {
		f.cancel(errKeyReplaced)
	}
}
