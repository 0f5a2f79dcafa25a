package link

import "time"

// SessionResolution leaves the low 16 bits of a session number for the gateway's node ID.
const SessionResolution = 16 * time.Microsecond

// GetSessionTime returns the reading of the gateways' session clock at the join that got the number session.
func GetSessionTime(session uint64) time.Duration {
	return time.Duration(session>>16) * SessionResolution
}
