package node

import (
	"encoding/json"
	"maps"
	"slices"
	"time"

	"zuhra.academy/classroom/internal/config"
	"zuhra.academy/classroom/internal/link"
)

// Nodes adopt a cluster file at different times, and can miss or refuse it. So each core and relay reports its addresses to some
// gateways. Those pass the reports on to the other gateways, and to each reporting node that has another file.

const (
	// addressPort, like queryPort, is above the highest worker index.
	addressPort           = 252
	addressReportInterval = 500 * time.Millisecond
)

// addressExchange is a process's part in that.
type addressExchange struct {
	// unforwarded holds the reports that a gateway has had from their own nodes since its last interval.
	known, unforwarded addressTable
	// replies signals that a core or relay has got reports.
	replies chan struct{}
}

func (p *process) registerAddressPort() {
	e := &p.addressExchange
	e.replies = make(chan struct{}, 1)
	p.mesh.HandlePort(addressPort, func(from link.Address, _ uint8, data []byte) bool {
		var reports []addressReport
		switch sender := p.settings.Load().nodes[from.Node]; {
		case sender == nil || json.Unmarshal(data, &reports) != nil:
			return false
		case sender.Role == config.RoleGateway:
			p.handleForwardedReports(reports)
		case p.self.Role == config.RoleGateway && len(reports) == 1 && reports[0].Node == sender.ID:
			p.answerAddressReport(reports[0])
		default:
			return false
		}
		return true
	})
}

func (p *process) handleForwardedReports(reports []addressReport) {
	p.addressExchange.known.addReports(time.Now(), reports...)
	if p.self.Role != config.RoleGateway {
		select {
		case p.addressExchange.replies <- struct{}{}:
		default:
		}
	}
}

// answerAddressReport sends nothing while all nodes have the same cluster file.
func (p *process) answerAddressReport(report addressReport) {
	e, now := &p.addressExchange, time.Now()
	e.known.addReports(now, report)
	e.unforwarded.addReports(now, report)
	p.sendAddressReports(e.known.listDifferingReports(report.Digest), report.Node)
}

func (p *process) sendAddressReports(reports []addressReport, targets ...link.NodeID) {
	if len(reports) == 0 {
		return
	}
	data, _ := json.Marshal(reports) // No field's encoding can fail.
	for _, target := range targets {
		if target != p.self.ID {
			p.mesh.GetPort(addressPort).Send(link.Address{Node: target, Port: addressPort}, slices.Clone(data))
		}
	}
}

// publishAddresses runs at each addressReportInterval, on the goroutine of the reloads.
func (p *process) publishAddresses() {
	current := p.settings.Load()
	if p.getBoundAddresses == nil {
		p.sendAddressReports(p.addressExchange.unforwarded.takeReports(), current.cluster.GetNodeIDs(config.RoleGateway)...)
		return
	}
	self := current.nodes[p.self.ID]
	report := addressReport{
		Node: self.ID, SentAt: time.Now().UnixNano(), BoundAddresses: p.getBoundAddresses(),
		Addresses: mediaAddresses{Internal: self.MediaAddress, Public: self.GetPublicMediaAddress()},
	}
	if len(current.addressOverrides) == 0 {
		report.Digest = current.digest
	}
	p.sendAddressReports([]addressReport{report}, selectReportTargets(current.gateways, self)...)
}

// updateAddressOverrides runs on the goroutine of the reloads, which alone stores settings.
func (p *process) updateAddressOverrides() {
	next := *p.settings.Load()
	overrides := findAddressOverrides(next.nodes, p.addressExchange.known.listReports(time.Now()))
	if !maps.Equal(overrides, next.addressOverrides) {
		p.logger.Info("media addresses that override the cluster file have changed", "addresses_by_node", overrides)
		next.addressOverrides = overrides
		p.storeSettings(&next)
	}
}
