package kernel

// CountConnections returns the numbers of open connections that the process has accepted from clients, and that it has with other
// nodes in either direction.
func (p *Process) CountConnections() (clientCount, nodeCount int) {
	for _, host := range p.hosts {
		for _, e := range host.endpoints {
			switch {
			case e == nil || e.state != stateOpen:
			case e.peer.host.process.node == 0:
				clientCount++
			case e.peer.host.process != p:
				nodeCount++
			}
		}
	}
	return clientCount, nodeCount
}
