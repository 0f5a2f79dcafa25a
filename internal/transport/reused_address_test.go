package transport

import "testing"

func TestRedialAvoidsAnAddressAtWhichAnotherNodeAnswered(t *testing.T) {
	server, other, client := startServer(t, ServerConfig{}), startServer(t, ServerConfig{}), startClient(t)
	target, admission := server.issueTicket(getFingerprint(client.certificate))
	other.tickets.Store(target.Ticket, admission)
	target.Address, target.FallbackAddress = other.address, server.address
	// Until the first dial has failed, only the other node answers, however slow this machine is.
	server.tickets.Delete(target.Ticket)
	endpoint := client.dialTarget(target, DialConfig{})
	client.events.expectEvent(t, eventClose)
	server.tickets.Store(target.Ticket, admission)
	callOnLoop(t, endpoint, func() {
		if remote := endpoint.findConnection(endpoint.Dial(serverAddress, testRoute)).remote; remote != server.address {
			t.Errorf("the second dial starts at %v, expected %v", remote, server.address)
		}
	})
}
